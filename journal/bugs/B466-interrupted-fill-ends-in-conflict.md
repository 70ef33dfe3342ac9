# B466: a left-over folder ends in a needless conflict if its catch-up is interrupted

- Status: mended
- Promises: P38
- Tests: ThreeCopiesTest

## How it showed

`MovesSimulation`, at seed 300101910. The folder ended in a write that was never confirmed. No write was lost.

## Cause

The partner's later stamp proved that the write could go. But a store that is being filled has no stamp, so the next meeting had no such proof.

## Fix

A copy saves how far it has to go only once its tail has been given up. So that record is proof too.
