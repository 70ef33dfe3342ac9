# B1: removed facts come back when old versions are swept

- Status: mended
- Promises: P7, P12, P15
- Tests: RetentionTest, SweepModelTest

## How it showed

One write removed 20,000 lines of 200 assemblies. Once the retention time had passed, the same version had 65 rows again, in a complete answer, with no fault at all.

## Cause

The sweep moves a spilled bucket's events to keys of their own. It then went on from its old cursor's next key, and so skipped the moved events that sort before that key. It saw a removal without its addition, and deleted the removal.

## Fix

After a bucket with spilled slots, `Retention` goes on with a new cursor from just after that bucket's own key.

A fact that 534a749 has already brought back looks like any other, so the fix can't find it. Its owner must remove it again.

## Test

`RetentionTest.removedFactsStayRemovedWhenTheirHistoryIsSwept` found 32 facts in place of none without the fix.

`SweepModelTest` runs seeded writes against a set of facts for each version, with rare and frequent sweeps, spilled buckets, long keys, indexes, reopening and checkpoints. Without the fix, 10 of its first 16 seeds failed.
Its first draft passed 24 seeds without the fix, because its keys shared buckets, which are rewritten too often to reach the bad state. The case `storage/removed_facts_come_back.py` passes.

## Cost

None.

## Attempts to break it

A reviewer who did not write the fix ran real nodes with a retention of one second, large additions and removals, and ten kills of both. After each start the facts were just those of a plain set. With the fix taken out, `RetentionTest` fails.

The sweep's empty writes made [another fix](B2-zeroed-page-left-a-hole.md#attempts-to-break-it) call a sound store corrupt.
