# B3035: the placement that "need not be sent" makes the authority refuse a later recovery

- Status: mended
- Promises: P47, P194, P195, P43
- Tests: operator/unsent_placement_blocks_recovery.py, JoiningTest

## How it showed

An independent test found it on real nodes of 55954b78. After a move of the primary, the owner signs again and does not send that, as the manual allows. The authority then refuses the placement that replaces a lost primary, and the one that a restore asks for, unless every token is dropped.

## Cause

The unsent placement had seen the new primary complete, and so dropped the primaries before it. The next placement did not repeat that sighting, so the authority still wanted them.

## Fix

`Succession` repeats a primary's sighting for as long as that primary is named and can't be seen again. It repeats no replica's, since the authority reads an old one as a replica that never met its primary, and no `--survivor-is-complete`.
`anUnsentPlacementDoesNotBlockARecovery` shows it. It costs nothing.
