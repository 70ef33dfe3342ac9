# B1127: ordinary extra columns are refused

- Status: mended
- Promises: P154, P155
- Tests: DoubtfulLinesTest

## How it showed

An independent test of the feeds found it at 76f00299. Release 0.2.0 loads each of these rightly, and they are now refused: a `Revision` of 0, 1 and 2, though not in the order 2, 0, 1; a `Plant` of 1, blank and 2; a row with the values `Assembly`, `Part` and `Supplier`, as "a second header"; a field ` "A" grade`; and an indented bill's column of flags called `Assembly`, even under `ignore`.

## Cause

Each of the reader's new checks judged too early: flags before the column's other values were seen, a header without asking if the line is a row, a quote after a space before its field's end.

## Fix

Flags are judged after the last row, and 0 and 1 among other numbers are none. A line that reads as a row is no header. A quoted word after a space may be followed by more. `ignore` holds for an indented bill's `assembly`.
