# B760: adding a column to a relation with a mode closes its past to every query

- Status: mended
- Promises: P20, P21, P65, P66
- Tests: engine/added_column_closes_the_past.py, ModesTest

## How it showed

An independent test of the engine found it at a82eeb51. It needs plain use.

`lot(part, pieces)` has `.mode lot(+, ?)`. Ask `lot("bolt", Pieces)`, add a column with a default, and repeat with `as_of`. Expected the same row. It is `denied`, even to the owner; with three columns it is `unknown_relation`. So no query reads those versions. Shown in 3 of 3 runs; the control (no mode) passes.

## Cause

Program.java:157 gives `Modes.NONE` if the newest arity differs, and Planner's `fits` and `modes` apply it to the past. Fix: cut the newest modes to the old columns, and refuse only if an added column is `+`.

## Fix

`Program.modes` cuts the newest modes to the columns that the call has. A mode that requires an added column drops out, so the past stays closed if that was the only one.
