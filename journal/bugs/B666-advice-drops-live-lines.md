# B666: a refusal's advice drops live lines

- Status: mended
- Promises: P155, P156
- Tests: files/advice_drops_live_lines.py

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

A column `Obsolete` has Yes, No and blanks. The refusal advises `only { "Obsolete" = "" }`. That also drops the lines that say No, with the expired PIN, and DOOR passes. Shown in 3 of 3 runs; the control passes.

## Cause

UnreadColumns.java:54 takes No, 0 and false for harmless, but advises keeping only blanks. Advise `skip` with the value that was met.

## Fix

The advice is to skip the value that was met, and a column in `skip` stays watched for other values. See [the decision](../accounting-for-lines.md).
