# B923: uploads with a wide mapping go on computing after their senders hang up

- Status: mended
- Promises: P55
- Tests: stress/abandoned_uploads_keep_running.py

## How it showed

An independent test of size and load found it at a82eeb51. It needs a hostile member.

Six uploads of 108 kB have 10,000 columns, and a mapping whose `skip` names 5,000. Their senders hang up. 15 s later all six still run, hold their memory, and use every core. Shown in 3 of 3 runs; the control passes.

## Cause

CsvFile.java:108 compiles two regular expressions for each pair of a column and a name, and spends no fuel, so no interruption is noticed. Make a map of the canonical names once.

## Fix

Columns are found in a map that is made once, and the loops over filters and names spend fuel. See [the decision](../accounting-for-lines.md).
