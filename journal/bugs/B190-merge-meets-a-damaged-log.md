# B190: a damaged table of the log cost the only copy its facts, if a merge met it first

Status: mended

## How it showed

[B9](B9-damaged-manifest-of-the-only-copy.md) left this case. A copy whose partner has its facts was set aside and rebuilt. But beside a partner with an empty disk, both copies stopped in `conflict`, though every table of facts was sound. This breaks P1, P39 of [the promises](../../docs/promise-list.md).

## Cause

RocksDB takes no more writes once a merge has failed. The store then stopped as damaged, and any such store was set aside whole.

## Fix

Before a store is set aside, its closed files are checked. If a table of the log is damaged and all else is sound, it is opened with the log's merges off, the log is dropped, and the copy starts again from its own facts.

Damage that keeps RocksDB from opening the log's table at all, as in its footer, still has the store set aside and rebuilt from its partner.

## Test

`CopiesTest.theOnlyCopyKeepsItsFactsThoughAMergeIsTheFirstToMeetDamageToItsLog` ended in `conflict` without the fix. It asks for the merge, and does not wait for one of RocksDB's own. `DamageTest.aStoreIsKeptOnlyIfNothingButItsLogIsDamaged` holds the other side.

## Cost

Such a copy does not serve while all its tables are read once.

## Attempts to break it

A tester flipped bits in the log's tables on real nodes: at the primary, the replica and both under writes, and at the only copy beside an empty disk. One node was killed as it dropped its log. RocksDB's own merge met the damage first in five of these nine rounds, and none of 537 acknowledged writes was lost.

Two attempts succeeded. In each, the only copy was set aside and both copies stopped in `conflict`.

- At a start, the check of the tables dropped the log while a merge was failing on it. The next write stopped the store, and no damaged table was left to be found. This showed in 3 of 3 runs, on a disk that was slowed to widen the window. A restart of both nodes brought every write back.
- A bit was flipped in the footer of the log's table. This showed in 2 of 2 runs.
