# B732: an import erases a bill that was loaded from a file

- Status: open
- Promises: P175, P176
- Tests: writes/import_erases_a_loaded_bill.py
- Kind: loss
- Symptom: An import erases a bill that was loaded from a file.

## How it showed

An independent review of the ways to write facts found it at a82eeb51. It needs plain use.

Bom.csv puts the expired PIN in a non-member's PANEL. One revision of DOOR's document lacks PANEL, and its bill is removed, with a note but no `--force`. The next has PANEL again, and DOOR passes. An own part's loaded bill stays. Shown in 3 of 3 runs; the control passes.

## Cause

ImportPlan.java:291, B234's fix, asks who gave the bill only for the peer's own parts. Ask `isOnlyOurs` for both, or object.
