# B18: a clock that is wrong for one sweep erases past versions

- Status: mended
- Promises: P21
- Tests: RetentionTest

## How it showed

With a retention of 80 s, and a clock that was a year ahead for 12 s, a version was gone after 25 s.

## Cause

Versions were marked and expired by the wall clock.

## Fix

Each store has a clock of its own, which is saved with its marks and travels in its checkpoints. It advances by `System.nanoTime`, and only between two passes of a copy that has served since its start. A folder from 534a749 goes on from its last mark.

## Test

`RetentionTest.versionsAgeByTimeInServiceWhateverTheClockSaysAfterARestartOrAtAnotherNode` lost the version early without the fix. The case `storage/clock_jump_erases_history.py` passes.

## Cost

Old versions stay longer, by the time for which a node was down and up to two hours for each restart. While versions wait to expire, each pass makes one small write. There is one new record on disk, which 534a749 ignores.

## Attempts to break it

A reviewer who did not write the fix ran the original case again on the merged code, and it passes. No other clock fault was tried.
