# B11: one `authority admit` took both copies off their disks

- Status: mended
- Promises: P1, P47
- Tests: JoiningTest, MembershipIT, FormerFormatTest

## How it showed
Replacing the primary's machine and moving the replica in one step was accepted. Both new copies then served at version 0. Two quick steps did the same.

## Cause
Replacements and moves were counted apart, and a replaced machine, which keeps its number, passed for one that stays. Nothing knew whether a new copy had been filled.

## Fix
`MoveRules` judges the whole step against the published directory, by keys. Each peer must keep a key that held it before and is known to be complete.
The directory names each peer's newcomer, which counts only once a later placement says that it was seen with the facts and tokens of the placement in force.
`owner place` learns that from the node's `/healthz?peer=NAME`, over TLS that is pinned to the node's key. An owner who can't reach it says `--survivor-is-complete`.

A directory from 534a749 names no newcomer, so both of its copies are taken to be complete. The authority also can't know of a disk that was emptied under an unchanged key.

## Test
`JoiningTest.oneStepCannotReplaceOneCopyAndMoveTheOther` and `aPeerIsLeftWithItsNewestCopyOnlyOnceThatHasBeenSeenToBeComplete` failed with the rule taken out.
`MembershipIT` asks a real node. `FormerFormatTest` reads files that 534a749 signed. The case `operator/replace_and_move_in_one_step` passes.

## Cost
Anyone can ask a node when the placement of a peer that it serves was signed. New formats for placements (2) and directories (3). `owner place` waits up to 5 s for a node that does not answer. An owner can't sign for both steps of a double move in advance.

## Attempts to break it
A reviewer who did not write the fix stopped the replica, emptied its disk, and moved the primary, on real nodes. Every command accepted that, and the peer was left with two empty copies.
They did not serve, but going back to the former node ended in `conflict`, which needs the runbook.

`owner place` now asks the copy that is to leave as well, and refuses to sign if that one is complete and the one that stays is not seen to be.
`JoiningTest.anOwnerDoesNotSignAwayTheOnlyCopyThatIsSeenToBeComplete` failed without that, and real nodes showed the refusal. The cost is that an owner who can reach only the copy that leaves must say `--survivor-is-complete`.
A disk that is lost after the owner has signed is still not seen.
