# B665: `blank` does not hold for `only` and `skip`

- Status: mended
- Promises: P164
- Tests: files/only_ignores_blank.py

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

With `blank = [NULL]` and `only { "Deleted on" = "" }`, the line of the expired PIN has NULL there. It is left out, and DOOR passes. Shown in 3 of 3 runs; the control passes.

## Cause

RowFilter.java:39 compares the field as it is written. Turn the mapping's blanks into the empty text first.

## Fix

`RowFilter` sees a field after the mapping's blanks, and refuses a blank or a near miss that is not listed. A quote may follow spaces. Each value that leaves lines out is reported. See [the decision](../accounting-for-lines.md).
