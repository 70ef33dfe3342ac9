# B722: `sync` keeps the clean half of an imported bill

- Status: open
- Promises: P177, P153
- Tests: writes/sync_keeps_the_clean_half_of_a_bill.py
- Kind: false-pass
- Symptom: `sync` keeps the clean half of an imported bill.

## How it showed

An independent review of the ways to write facts found it at a82eeb51. It needs plain use.

DOOR is imported with LATCH, and `load` adds the expired PIN. The nightly bom.csv has no line for DOOR. Expected the bill to stay, or to go whole. PIN alone is removed, and DOOR passes. Shown in 3 of 3 runs; the control passes.

## Cause

ImportedLinesCheck.java:122 keeps imported lines, and not the bill that they belong to. Keep the whole bill, or refuse.
