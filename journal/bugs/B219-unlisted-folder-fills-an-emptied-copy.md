# B219: a left-over folder that the placement did not show filled an emptied copy

- Status: mended
- Promises: P4, P7
- Tests: JoiningTest, MovesTest, operator/unlisted_folder_fills_an_emptied_copy.py, operator/new_key_serves_a_left_over_folder.py

## How it showed

It is [B181](B181-signed-off-folder-fills-an-emptied-copy.md) in two more forms, both seen on real nodes. A machine that was off when its peer left it comes back, the other copy loses its data, and the owner signs `--former-is-off`.
In one form a new owner's folder had signed in between. In the other, which a tester found, the machine had a new key and took the place of its old partner. The old folder answered `complete` without an acknowledged write. This breaks P4, P7 of [the promises](../../acceptance/promises.md).

## Cause

The authority and the copy both looked for the machine's leaving among the placement's former copies. That list can be cut short or begun afresh, and it has keys, not machines.

## Fix

The authority now gives every newcomer the time of the last placement before it came. A newcomer whose record shows a meeting under any earlier placement marks its folder as left over. A machine that has only changed its key met its partner under that very placement.

A peer that returns on neither of its last two nodes has no newcomer. For that the authority keeps each key that a placement has ceased to list, and asks for `--survivor-is-complete` as it does for a listed one.

By the code, three folders are still believed once the owner has signed off the last copies: one whose record is lost, as in B181; one that comes back with a new key in such a return, and is not listed; and one whose last meeting a new owner's slow clock puts between the two latest placements.

## Test

`JoiningTest.alsoIfThePlacementInForceNoLongerListsIt` and `norDoesARemovedPeerComeBackToSuchANodeUnawares`, and two rows of `HoldersTest.aNewcomerIsLeftOverIfItMissedThePlacementBefore`, fail without the fix. So do `operator/unlisted_folder_fills_an_emptied_copy.py` and the tester's `operator/new_key_serves_a_left_over_folder.py`.

## Cost

A copy that misses a placement and then changes its key also counts as left over. Beside an emptied partner it waits for an operator.
**Disk:** the authority's `removed/PEER.unlisted` is new. The directory's format is unchanged.

## Attempts to break it

A tester who did not write the fix placed a peer back on a left-over folder beside an emptied copy, on real nodes. It stayed in `conflict` after a further change of key, after a second placement, and with a restored owner's folder.
The fix failed twice when the peer was removed, and came back on the same two nodes, before the returning machine had started. Its folder answered `complete` without an acknowledged write, as it did before the fix. The removal makes the authority forget the newcomer. That is [B237](B237-removal-forgets-a-left-over-newcomer.md).

The cost showed twice: a serving replica that missed a placement and changed its key went into `conflict` beside an emptied primary, which it had filled before the fix. A primary that did the same beside a current or an old disk served with every write.
