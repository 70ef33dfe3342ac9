# B726: `PUT /facts/bom` erases every unit, and says that it removed nothing

- Status: mended
- Promises: P115, P75
- Tests: SlipGateTest

## How it showed

An independent review of the ways to write facts found it at a82eeb51. It needs plain use.

A line has the unit g. PUT the very lines that are stored. The reply has `"removed": 0` and no warning. `bom_unit` is empty, and `quantities` now totals 500 g as 500 pieces. That route can't carry units. Shown in 3 of 3 runs; the control passes.

## Cause

UnitCheck.java:65 replaces units for every door, though only `POST /load` says so. Load.java:53 leaves them out of every report and dry run. Report them, and keep an unchanged line's unit here.

## Fix

`LineUnits` removes a unit only with its line, or when a section that can name units replaces the line. The reply lists removed units, and warns of a line that loses one. See [one gate](../one-gate.md).
