# B725: `rules upgrade` during an upload drops its units

- Status: mended
- Promises: P169, P75
- Tests: writes/upgrade_during_an_upload_loses_units.py

## How it showed

An independent review of the ways to write facts found it at a82eeb51. It needs plain use.

Under the rules of 0.2.0, upload a line of 500 g, and upgrade before the body ends. It gets 200, no unit is stored, and 2 pieces and 500 g total 502. Before or after the upgrade, it is refused. Shown in 3 of 3 runs; the control passes.

## Cause

UnitCheck.java:58 stores units by the rules at the start, and line 134 refuses them by the rules at the end. Refuse a load whose rules have changed, or stage it again.

## Fix

Units are staged in each attempt, by that attempt's rules, and the write is conditional on those rules. See [one gate](../one-gate.md).
