# B2950: a busy node that has just started takes its worker for stuck

- Status: mended
- Promises: P103
- Tests: WatchdogTest

## How it showed

[At full size](../full-size-with-twins.md), one of 400 nodes did so 25 s after all were killed and started under 200 audits a second. Its core was full, and it did not wait for its disk. It served again by itself within 50 s.

## Cause

This is from reading the code: that run left no trace of the threads, and no run on one machine has repeated it.
The first guess was that the worker only waited for the core, but `Watchdog` already excused that, and a wait for a lock whose owner does.
Java names no owner for other waits, though: for a class that another thread is initialising, a future, a native lock, or a lock of a virtual thread. Those passed for a hung disk. On a new JVM with a full core, they are many and long.

## Fix

The kernel says whether a thread sleeps until another wakes it. Such a wait now counts only in the looks at which no thread of the process has or wants a core, or some thread waits for a disk.
A wait in a read counts as before, and so does one for a lock whose owner is in native code.

## Cost

A deadlock is noticed later while the node's other threads are busy: after 60 s at most, in place of 1.5 s. A look at a worker that waits reads one small file for each thread.

## Test

`WatchdogTest.aWorkerThatWaitsForAThreadThatNoLockNamesIsNotStuckWhileThatComputes` failed without the fix.
