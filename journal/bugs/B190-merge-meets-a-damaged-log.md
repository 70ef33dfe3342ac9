# B190: a damaged table of the log cost the only copy its facts, if a merge met it first

- Status: mended
- Promises: P1, P39
- Tests: CopiesTest, DamageTest

## How it showed

[B9](B9-damaged-manifest-of-the-only-copy.md) left this case. A copy whose partner has its facts was set aside and rebuilt. But beside a partner with an empty disk, both copies stopped in `conflict`, though every table of facts was sound. This breaks P1, P39 of [the promises](../../acceptance/promises.md).

## Cause

RocksDB takes no more writes once a merge has failed. The store then stopped as damaged, and any such store was set aside whole.

## Fix

Before a store is set aside, its closed files are checked, without the log's column family (`Salvage`). If the facts are sound, and reach the version that the running store had, the copy starts again from them. It does so up to ten times while its node runs, and is then rebuilt, since some damage may pass every check.

A damaged log is dropped first. RocksDB opens a database with a table that is missing, cut or unreadable only if its own checks are off. So this is done in a draft that shares the store's tables, and the draft replaces the store only once it has passed every check.

## Test

`CopiesTest.theOnlyCopyKeepsItsFactsThoughAMergeIsTheFirstToMeetDamageToItsLog` ended in `conflict` without the fix. It asks for the merge, and does not wait for one of RocksDB's own. `DamageTest.aStoreIsKeptOnlyIfNothingButItsLogIsDamaged` holds the other side, with `aRuinedLogExcusesNoRuinedTableOfFacts` and `aStoreIsNotKeptIfItsFilesAreSoundButShortOfAWrite`.

`CopiesTest.theOnlyCopyKeepsItsFactsThoughAMergeFailsOnALogThatIsBeingDropped` and `theOnlyCopyKeepsItsFactsThoughATableOfItsLogCannotBeOpened` show the two attempts below. The first drops the log and then injects the merge's error. The second flips a footer, cuts a table and deletes one.

## Cost

Such a copy does not serve while all its tables are read, twice if its log is dropped. The draft needs hard links, and room for a copy of the write-ahead log; without them the store is set aside.

## Attempts to break it

A tester flipped bits in the log's tables on real nodes: at the primary, the replica and both under writes, and at the only copy beside an empty disk. One node was killed as it dropped its log. RocksDB's own merge met the damage first in five of these nine rounds, and none of 537 acknowledged writes was lost.

Two attempts succeeded against the first fix, which kept a store only if it found a damaged table of the log in a database that RocksDB could open. Both are mended. In each, the only copy was set aside and both copies stopped in `conflict`.

- At a start, the check of the tables dropped the log while a merge was failing on it. The next write stopped the store, and no damaged table was left to be found. This showed in 3 of 3 runs, on a disk that was slowed to widen the window. A restart of both nodes brought every write back.
- A bit was flipped in the footer of the log's table. This showed in 2 of 2 runs.

A second tester attacked the present fix with 30 to 32 peers on two nodes, in eight runs. Each copy at one node had one file flipped, cut, emptied or deleted: a table of facts or of the log, the write-ahead log or the manifest.
Others had a bit flipped in `CURRENT`, the seal, the options, the metadata or the note. A salvage was brought on by a damaged footer in the log at a start, or by an open table that read wrongly while the node ran.
The partner was sound, stopped or empty, and the node was killed five times while a draft existed. No complete answer lacked a fact, even after both nodes were restarted.
Beside an empty partner, every copy with damaged facts or a short write-ahead log ended in `conflict`, and every copy with only a damaged log served all its facts. No copy had a hash index file, so those were not tried.
