# B2440: under writes, a form's times of writing take half of all CPU

- Status: mended
- Promises: P148
- Tests: RetentionTest

## How it showed

Twelve saturated nodes with 1,000 writes a second answered about 55 `upstream` forms a second, where 0.2.0 had answered 590. A profile put 48% of all CPU in `ServedTimes.millisOf`.
At 90 writes a second it had been about 1%, so no smaller run showed it. Release 0.3.0 has the same code.

## Cause

A form's verdict says when each version was written. The times are stored in their own order, so a version's was found by halving: 63 steps, each with a new RocksDB iterator.
Only the last answer was remembered. A busy peer is read at several versions at once, and more so the slower the node is.

## Fix

The last 64 times are kept in memory. The search for an older one uses one iterator.
