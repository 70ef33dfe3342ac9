# B139: one exception ended a timer, or a link's dialling, for good

- Status: mended
- Promises: P38
- Tests: JobsTest

## How it showed

A review found it by reading. Nothing is known to throw there but the error of B60. With a timer that was made to throw, the other timers of its link thread never ran again. This breaks P38.

## Cause

A scheduled executor never runs a task again once it has thrown, and says nothing. `IoThread.tick`, `Flusher.drain` and `Handshaker.dial` each left a flag or a list half changed.

## Fix

Every repeated task is `Failures.guarded`, which logs an exception and goes on. One link's failure no longer keeps the others from their tick or their flush, and a dial that throws counts as failed.

## Test

`JobsTest.aTimerThatThrowsDoesNotEndTheTicksOfOthers`. The flush and the dial have no test, since nothing can be made to throw there.
The test failed without the fix.

## Cost

None.

## Attempts to break it

A reviewer who did not write the fix read it and found nothing, but ran no attack of their own.
