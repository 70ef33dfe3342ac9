# B669: a quoted value after a space keeps its quotes, and its line is dropped

- Status: mended
- Promises: P157, P164
- Tests: files/space_before_a_quote.py

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

A typed file has a space after each comma, and the mapping says `trim = true`. `, "In production"` does not match that value in `only`. The expired PIN is left out, and DOOR passes. Shown in 3 of 3 runs; the control passes.

## Cause

CsvScanner.java:78 sees a quote only as a field's first byte. Read it after spaces too, or let RowFilter's `fold` drop quotes so that it is refused.

## Fix

`RowFilter` sees a field after the mapping's blanks, and refuses a blank or a near miss that is not listed. A quote may follow spaces. Each value that leaves lines out is reported. See [the decision](../accounting-for-lines.md).
