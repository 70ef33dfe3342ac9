# B726: `PUT /facts/bom` erases every unit, and says that it removed nothing

- Status: open
- Promises: P115, P75
- Tests: writes/put_of_a_bill_erases_its_units.py
- Kind: loss
- Symptom: `PUT /facts/bom` erases every unit, and says that it removed nothing.

## How it showed

An independent review of the ways to write facts found it at a82eeb51. It needs plain use.

A line has the unit g. PUT the very lines that are stored. The reply has `"removed": 0` and no warning. `bom_unit` is empty, and `quantities` now totals 500 g as 500 pieces. That route can't carry units. Shown in 3 of 3 runs; the control passes.

## Cause

UnitCheck.java:65 replaces units for every door, though only `POST /load` says so. Load.java:53 leaves them out of every report and dry run. Report them, and keep an unchanged line's unit here.
