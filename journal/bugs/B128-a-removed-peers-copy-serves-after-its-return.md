# B128: a removed peer's former copy answers from the past after the peer has come back

Status: open

## How it showed
A reviewer of [B14](B14-replaced-machine-serves-on.md) removed a peer, and admitted it again on one of its nodes and a new one. It took writes, while the other former node went on serving the old version.

## Cause
A removed peer's nodes go on serving it, and a peer that comes back is taken for a new one.

## Fix
The copy that comes back waits for the former holders that the placement names; see B14. **What remains:** a placement from a new owner's folder names none, and two new nodes remember none.
The next thing to try is for the authority to dismiss those keys again, with no kept peer, when the peer comes back.

## Test
`CopiesTest.aRemovedPeerWaitsForTheCopyThatItLeftBehindEvenIfItsPlacementNamesNone` is expected to fail.

## Cost
None so far.
