# B237: a peer's removal made the authority forget a left-over newcomer

- Status: mended
- Promises: P4, P7
- Tests: JoiningTest, operator/removal_forgets_a_left_over_newcomer.py

## How it showed

A tester of the fix for [B219](B219-unlisted-folder-fills-an-emptied-copy.md) found it on real nodes. A machine with a left-over folder was placed back. Before it had started, the peer was removed and came back on the same two nodes, and the other copy lost its data. The old folder answered `complete` without an acknowledged write, whose version was given out again. This breaks P4, P7 of [the promises](../../acceptance/promises.md).

## Cause

A returning peer had a newcomer only if its last placement did not name that node.

## Fix

The authority keeps a removed peer's newcomer and its time, and gives them back if the peer returns on the same two nodes. One that has met its partner since it came is not marked as left over.
By the code, the newcomer is still forgotten if the peer returns on it and a third node, since a directory names only one, or if the authority's folder is restored to before the removal.

## Test

`JoiningTest.alsoIfThePeerIsRemovedMeanwhile` fails without the fix. `operator/removal_forgets_a_left_over_newcomer.py` is the tester's case.

## Cost

**Disk:** the authority's `removed/PEER.newcomer` is new. The directory's format is unchanged.

## Attempts to break it

A tester who did not write the fix moved a replica on real nodes, and then twice removed the peer and brought it back on the same two. The second time the roles were swapped and the older copy was emptied. It served every write and took new ones.
Both remainders lost a write. They are [B244](B244-left-over-newcomer-returns-with-a-third-node.md) and [B245](B245-restored-authority-forgets-a-left-over-newcomer.md).
