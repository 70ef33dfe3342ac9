# B43: out of memory, a command exits with 3

- Status: mended
- Promises: P96
- Tests: ExactCommandsIT

## How it showed

The exit code said "incomplete: the rows are true", and the CSV was the JVM's message.

## Cause

The launcher gave every command `-XX:+ExitOnOutOfMemoryError`, whose code is 3.

## Fix

Only nodes and training get that option. A command says that it ran out of memory and exits with 1, and the JVM's own messages go to standard error.
Merely catching the error was tried first, and the test then hung for five minutes, presumably because the error struck a thread of the HTTP client.
So `MemoryAlarm` waits for the JVM to clear a soft reference, which it does before any such error, and then halts.

## Test

`ExactCommandsIT.aCommandThatRunsOutOfMemoryFailsAndSaysSo` failed without the fix. The case passes.

## Cost

None.

## Attempts to break it

A reviewer who did not write the fix asked for 250,000 rows with heaps of 32 to 96 MiB and two collectors, with and without the alarm. Every run with the alarm either gave all rows and 0, or said that it ran out
of memory and gave 1. Without it, one run hung. With G1 and 48 MiB the alarm ended a command that finished without it, so it can stop a command whose heap is all but full. That is a cost, and was left.
