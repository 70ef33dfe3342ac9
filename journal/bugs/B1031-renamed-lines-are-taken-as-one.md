# B1031: `repeated = one` halves a total if the table of parts gives two numbers one name

- Status: mended
- Promises: P75, P167
- Tests: files/renamed_lines_are_taken_as_one.py

## How it showed

An independent test of the feeds found it at a82eeb51. It needs an unusual setting.

DOOR has 4 of 500120 and 4 of 500121. No line of the file is repeated. The table of parts calls both BOLT. The total is 4, and not 8. Shown in 3 of 3 runs; the control passes.

## Cause

`SheetReader.finish` renames the parts before the node looks for repeats. Tell lines apart by what the file says, and add up or refuse those that only the tables make equal.

## Fix

Under `repeated = one`, two of the buyer's numbers that give one line are refused. See [the decision](../accounting-for-lines.md).
