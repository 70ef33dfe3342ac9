# B193: `load` blamed the file for a busy node, and `why` gave up after a minute

- Status: mended
- Promises: P35, P95
- Tests: LoadCommandTest, PeerClientTest

## How it showed

A reviewer suspected it from the code. When an upload got 429, or 401 because its token had ended, `load` exited with 2 and said to fix the file. The client waited 60 s for `why` and `explain`, whatever their deadline. This breaks P35, P95 of [the promises](../../acceptance/promises.md).

## Cause

`load` took every refusal below 500 that had a count of rows for bad input. The two calls had the fixed timeout of small requests.

## Fix

`load` exits as the other commands do, with 4 for busy and 1 for a token. The two calls wait for the deadline and a minute more.

## Test

`LoadCommandTest` failed for 429 and 401 without the fix. So did `PeerClientTest.aProofIsAwaitedForAsLongAsItsDeadline`, which looks at the timeout and does not wait for it.

## Cost

None.

## Attempts to break it

On real nodes, `load` still exits with 0 for a good file, and with 2 and the line's number for a bad row. The tester did not try 429 or 401 during an upload, or a proof that takes over a minute.
