# B664: `only` drops the lines of an export that gives a bill's own fields once

- Status: mended
- Promises: P157
- Tests: files/only_drops_continuation_lines.py

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

As several ERPs export it, the assembly and `Active` stand on a bill's first line alone. With `only { Active = ["True"] }`, all its other lines go, with the expired PIN, and DOOR passes. The only sign is a count of lines left out. Shown in 3 of 3 runs; the control passes.

## Cause

RowFilter.java:52 leaves out a blank like any other value, before the blank assembly can be refused. Refuse a blank unless `only` or `skip` lists it. No setting carries values down, so such exports never load.

## Fix

`RowFilter` sees a field after the mapping's blanks, and refuses a blank or a near miss that is not listed. A quote may follow spaces. Each value that leaves lines out is reported. See [the decision](../accounting-for-lines.md).
