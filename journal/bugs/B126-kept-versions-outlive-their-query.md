# B126: a query that ends while a link is down keeps memory at the other node until its deadline

Status: open

## How it showed

In the promise check's `network`, with seed 7109 at 57df504, two clients hung up on queries with deadlines of 600 s while links were cut. Thirty seconds after the last request, with every link up,
two nodes still held 12,352 bytes of request memory each. This breaks P55 of [the promises](../../docs/promise-list.md).
At 534a749 such queries left sites that held no memory ([B115](B115-sites-outlive-a-dead-origin.md)), so [B22](B22-retry-reads-a-later-version.md)'s fix has made that worse.

## Cause

`KeptVersions` holds a query's first versions until the origin says that the query is over, or its deadline passes. The origin's `Finish` is lost with the link, and so is the site's fault, which would have made the origin repeat it.
Neither is sent again. A full node can take the memory back.

## Fix

None has been tried. The next thing to try, as for B115: when a link is back, have `Sites` repeat the faults of the failed sites whose origin is that node.
That would not reach versions whose site has already been removed, so `KeptVersions` should ask too.

## Test

`FirstVersionTest.nothingIsKeptOnceTheLinkIsBackIfTheClientHungUpMeanwhile`, which is expected to fail.

## Cost

None, since nothing has changed.
