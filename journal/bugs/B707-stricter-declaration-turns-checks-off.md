# B707: a stricter declaration turns off a load's checks

- Status: mended
- Promises: P158, P160
- Tests: SlipGateTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs an unusual setting.

The member takes the default off `issued`, so that every certificate needs it. Nothing warns. An empty revoked.csv then syncs, and the revoked part passes. Shown in 3 of 3 runs; the control passes.

## Cause

StandardTables.java:54 compares declarations as text, with names and defaults, and one mismatch disables the checks of all five tables. Compare types, or warn at install.

## Fix

The checks read the standard tables by the places of their columns, and ask the rules for the rest. A table that they can't read is named in every reply. See [one gate](../one-gate.md).
