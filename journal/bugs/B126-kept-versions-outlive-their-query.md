# B126: a query that ends while a link is down keeps memory at the other node until its deadline

- Status: mended
- Promises: P55
- Tests: FirstVersionTest

## How it showed

In the promise check's `network`, with seed 7109 at 57df504, two clients hung up on queries with deadlines of 600 s while links were cut. Thirty seconds after the last request, with every link up,
two nodes still held 12,352 bytes of request memory each. This breaks P55 of [the promises](../../acceptance/promises.md).
At 534a749 such queries left sites that held no memory ([B115](B115-sites-outlive-a-dead-origin.md)), so [B22](B22-retry-reads-a-later-version.md)'s fix has made that worse.

## Cause

`KeptVersions` holds a query's first versions until the origin says that the query is over, or its deadline passes. The origin's `Finish` is lost with the link, and so is the site's fault, which would have made the origin repeat it.
Neither is sent again. A full node can take the memory back.

## Fix

When a link is back, the node sends that origin a fault for the last attempt of each query whose versions it keeps with no site. The origin answers any frame of an attempt
that is over with `Finish`, which says whether the query goes on.

## Test

`FirstVersionTest.nothingIsKeptOnceTheLinkIsBackIfTheClientHungUpMeanwhile`, which the finder wrote, and `versionsGoWhenTheLinkIsBackIfTheQueryEndedDuringACut`. Both failed without the fix.
A third test holds that a query which goes on keeps its version.

## Cost

One small frame each way for each such query, when a link comes back.

## Attempts to break it

A reviewer who did not write the fix ran 1,000 seeds of eight engines, with cut links, lost frames, writes and clients that hang up. Once the links were back and the queries were over, no node held memory or a reader, and all 5,522 complete answers were right.
