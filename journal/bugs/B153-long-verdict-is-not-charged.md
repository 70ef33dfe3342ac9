# B153: a long verdict was held for a slow client in nobody's account

- Status: mended
- Promises: P90
- Tests: AnswerStreamTest

## How it showed

A reviewer of the fixes for verdicts found it, in the harness for HTTP. A verdict that named 100,000 peers was held for a client that did not read, and no account paid for it. It was not tried on real nodes.
Enough such clients would fill the heap, which breaks P90 of [the promises](../../acceptance/promises.md).

## Cause

The query pays for its list of missing peers only until it ends. `AnswerStream` kept the list for as long as the connection lasted.

## Fix

A verdict with over 1,000 entries is charged to its request. If there is no room, the answer ends with `limit` and the first 1,000 entries, with the peers that are down first. The list is dropped when the stream ends.

## Test

`AnswerStreamTest.aLongVerdictIsChargedUntilItsClientHasReadIt` and `oneThatThereIsNoMemoryForSaysSoAndStillNamesThePeersThatAreDown` fail without the fix.

## Cost

A verdict that is cut short, for want of memory or because its client fell behind, names at most 1,000 other peers.

## Attempts to break it

A tester who did not write the fix sent 24 queries that each name 50,001 missing peers to a real node with 256 MiB of heap, from clients that waited 5 to 26 s before reading. Three got the whole list with the dead member in it, and the others got 429, as did a small query of the same token meanwhile.
The node lived, and answered afterwards. No verdict was cut to 1,000 entries, so that branch was not reached.
