# B137: a log that nobody reads stopped every thread

- Status: mended
- Promises: P34, P44
- Tests: LifecycleTest

## How it showed

A review found it by reading. With standard error on a full pipe, a process stopped at its next line of log. This breaks P34 and P44.

## Cause

Each thread wrote its own lines, under one lock.

## Fix

`LogQueue` takes the place of standard error in a node, and one thread writes it out. Beyond 2 MiB of waiting lines, more are left out, and a line says how much.

## Test

`LifecycleTest.neitherBugsThatInputCanCauseNorALogThatNobodyReadsStopTheNode`.
Without the queue, its process stopped in mid-log.

## Cost

A line reaches the log a moment later, so SIGKILL or running out of heap can lose the last few. A log file that is set in Logback's own configuration is not queued.

## Attempts to break it

A reviewer who did not write the fix started a real node with `PEERLOG_LOG=DEBUG` and standard error on a pipe of 4 KiB that nobody read. All of 1,500 queries were complete, and SIGTERM ended it in 1.5 s.
