# B641: a failing disk or a lack of threads can still hang or kill a node

- Status: mended
- Promises: P10, P35, P44
- Tests: AnswerStreamTest, SpillFilesTest, ArchitectureTest

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault.

Not yet shown. The HTTP loop reads spilled rows through a mapping, so a hung disk stops it. A bad mapped page can raise a late `InternalError`. A SIGTERM is lost in the first second with no threads. Admitted: B138, B60, journal/read-path.md.

## Cause

Fix: read spills off the loop, with `pread`; treat `InternalError` on a worker as that query's failure; take signals on a thread that already runs.

## Fix

[No file is mapped](../no-mappings.md). A spill that can't be read ends its own request, with 429 or `limit`. One thread reads spilled rows back for the event loops, so a hung disk holds up only answers that have spilled, and those end at their deadline.

The lost signal has another cause, and is [B1390](B1390-signal-is-lost-without-threads.md).
