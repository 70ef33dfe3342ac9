# B195: one wide fact's recent history could fill a node's heap

- Status: mended
- Promises: P90
- Tests: LongHistoryTest, security/wide_history_kills_node.py

## How it showed

A tester who played a hostile partner found it on real nodes. A checkpoint had one fact of 512 KiB that came and went in each of the last 256 versions. Four queries of it ended the replica's host with `OutOfMemoryError`. This breaks P90 of [the promises](../../acceptance/promises.md).

## Cause

A cached page keeps its facts' events of the last 256 versions, and its bound of 1 MiB was checked only between facts.

## Fix

If one fact's recent events pass 1 MiB, the page is read for one version alone, which needs at most one event of each fact.

## Test

`LongHistoryTest.aWideFactIsNotHeldOnceForEachRecentVersion` fails without the fix. The tester's case passes.

## Cost

Queries at different versions do not share such a page.

## Attempts to break it

The runs under [B196](B196-long-history-holds-workers.md#attempts-to-break-it) had facts of up to 16 kB that often came and went, and read them at the latest and at recent versions. No answer was wrong, and neither node logged an error with 400 MiB of heap. The tester did not check that a page passed the bound of 1 MiB, and sent no hostile checkpoint.
