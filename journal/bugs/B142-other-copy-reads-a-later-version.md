# B142: a retry at a peer's other copy reads a later version than the first copy had read

- Status: mended
- Promises: P14
- Tests: CopiesTest, ReadersTest, engine/other_copy_reads_a_later_version.py

This is the part of [B22](B22-retry-reads-a-later-version.md) that its first fix left, and that can be mended. That file has the design, its cost, and what remains.

## How it showed

One copy read a fact, and its report was held up. The fact was removed, that copy was killed, and the answer was complete without the fact.

## Cause

Only the copy that had read a version knew of it.

## Fix

Before a write, each copy tells the other which open queries have read it, and both keep their present version for those.

## Test

`engine/other_copy_reads_a_later_version.py` and `CopiesTest.aQueryThatHasReadOneCopyGetsTheSameVersionAtTheOther` failed without the fix.

## Cost

See B22.

## Attempts to break it

A reviewer who did not write the fix found no reader left over in the 1,000 seeds that [B126](B126-kept-versions-outlive-their-query.md) describes. The change to `PinningTest` keeps every assertion, and only restores its premise.
Read, and not tried: a replica's host can put the primary in conflict, and then name an old version for a query whose id it has seen. SECURITY.md already grants it that. Ids are random, so no version can be planted beforehand.

## A change to the case

The case failed once in CI, in the turn where n0 asks and n3 is the reader: the answer was complete at version 3 of x, with no rows. That run kept no evidence of whether n3 had received the query.
The case was wrong to assume that it had. n0 prefers n2, so only a retry reaches n3. A stalled attempt probes both copies, and if n0 suspects n3 too by the time of the retry, no copy receives the query before the write. The later version is then right.
Now each copy is asked from the origin that prefers it, and the answer must have P. The old turn stays as a third, which demands P whenever n3 received the query.

A reviewer who did not write the change ran that turn 15 times, with other pauses, with the bytes held for up to 3 s before the asking, or with an earlier query that stalled.
In 12 runs n3 received the query, and every answer had P. In three the answer was complete at the later version with no rows, as in CI. In those, the proxy carried no frame of the query's size to n3, and n3 showed no site and no entry in its disclosure log.
One of the three needed only the bytes held for a second before the asking. No run lost a version that n3 had read.

The reviewer found that watching `peerlog_query_sites` could miss a query. In one run the disclosure log showed two sites and the watch saw one, and in another the only site was seen for 50 ms. So the case now also looks for the query's id in the reader's disclosure log.
The case then passed in all three turns, and failed in all three on the release 534a749. There the third turn also failed with the watch turned off and the log alone.
