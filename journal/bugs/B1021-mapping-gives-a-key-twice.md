# B1021: a mapping file's repeated key drops the first, so a withdrawn certificate is loaded

- Status: mended
- Promises: P157, P164
- Tests: files/mapping_gives_a_key_twice.py

## How it showed

An independent test of the feeds found it at a82eeb51. It needs plain use.

A section has `skip { Status = Withdrawn }`, and on the next line `skip { Status = Suspended }`. Nothing is said, the withdrawn certificate is saved, and its part passes. Two lines of `only { Plant = … }` likewise drop the first plant's lines of a bill (seen once). Shown in 3 of 3 runs; the control passes.

## Cause

`MappingSyntax.parse` leaves it to HOCON, in which the last value of a key wins. The column counts as used, so `UnreadColumns` no longer watches it. Refuse a key that is given twice.

## Fix

`MappingSyntax` counts the assignments in the text against the values that the parser kept, and names the line of one that was lost. See [the decision](../accounting-for-lines.md).
