# B531: an emptied primary did not ask the replica that left before its last move

- Status: mended
- Promises: P81
- Tests: HastyMovesTest

## How it showed

As the commonest form of [B464](B464-emptied-survivor-amid-two-moves-loses-tokens.md). The replica moves, and then the primary does, while the primary's data is lost or goes back. Only the former replica has the tokens.

## Cause

A node asked only the replicas that had left since the present term began, as if it had got the tokens from another primary then.

## Fix

A node that has held the peer throughout, and has no other primary's list in either folder, asks all that have left since its own last mark. It still takes only lists that it signed itself.
With losses not excused, `TokenSimulation` lost tokens in 23 of 800 seeds before this, and in 2 after.
