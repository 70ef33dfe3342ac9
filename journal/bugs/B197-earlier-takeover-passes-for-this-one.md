# B197: an earlier term's takeover passed for this one's, and a revoked token worked again

- Status: mended
- Promises: P81
- Tests: KeyringsTest, JoiningTest, operator/returning_peer_undoes_a_revocation.py

## How it showed

A tester of the operator's tools found it on real nodes. The primary moves away, an owner's token is revoked, and the primary comes back. The revoked token then wrote, and a token that was made meanwhile got 401. This breaks P81 of [the promises](../../acceptance/promises.md).
It showed if the owner and the administrator still ran 534a749, or if the peer was placed back, removed and admitted again. A unit test showed the same after a term that was signed by a clock that was ahead of a new owner's.

## Cause

A term began at the earlier of the owner's time and the authority's. An authority with no record of the move gave 0, so any mark of a takeover counted, as did a mark that lay in the future. The returning primary asked nobody, and overwrote the replica's list.

## Fix

- A node that sees another primary notes that in its folder, and deletes the note when it has next taken over. While the note is there, the authority's record is not needed. The owner's word still is, so an administrator can't begin a term alone.
- A mark that is later than the placement in force does not count.
- A node that was off all the while has seen nothing, so the authority keeps the start of a removed peer's term. If it has no such record, it gives the owner's word, and not 0.

## Test

`KeyringsTest.itDoesSoThoughTheAuthorityRecordsNoMove`, `andThoughItsEarlierTermWasSignedByAClockThatWasAhead`, `JoiningTest.aPeerThatReturnsToItsLastPrimaryKeepsThatOnesTerm` and `operator/returning_peer_undoes_a_revocation.py` fail without the fix.
`anAdministratorWhoMakesUpAMoveBeginsNoTerm` and `butNoTermThatWasOnlySignedFor` hold the fix to P89. The tester's script for the tools of 534a749 needs that release, so it is not among the cases.

## Cost

**Disk:** `tokens/PEER.json.deposed` at each replica and former copy, and `removed/PEER.term` at the authority. Earlier releases ignore both.
A node that has held the peer before and is made its primary by the tools of 534a749 now waits for the former primary, as any other does. If that one is dead and still listed, the owner needs the present tools to sign it off.
If a peer is admitted by an authority that has lost its record, a primary that the owner signed for but that was never in force may be believed once.

## Attempts to break it

A tester moved the primary to a new node and back on real nodes, while the replica's `data/` went back in time, and then swapped the roles. No revoked token worked, and no token was lost. The same held for a swap that a new owner signed. The tools of 534a749 were not tried.
