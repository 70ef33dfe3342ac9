# B709: the monitor never tells a revocation at a maker that keeps its bills secret

- Status: mended
- Promises: P112, P151
- Tests: VerdictsModelTest, audits/monitor_hides_a_secretive_makers_revocation.py

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

Rivet Co narrows its exports as the manual says, and later revokes PIN. `audit --all` shows `revoked on …`. The digest is `INCOMPLETE`, as on every day, with no change and "0 findings". An earlier "expiring" entry for PIN even stays. Shown in 2 of 2 runs; the control passes.

## Cause

cli/monitor/Comparison.java:49 drops every row of a maker named in `missing`, though its evidence came whole. Line 50 does so for all makers if the origin is named. Have the form say which rows are settled (`Judgement.isSettled`).

## Fix

The form says which rows are [settled](../reasons.md), and the monitor tells those, whoever is missing.

Shown by `VerdictsModelTest.everyFormAndClientAgreesWithTheModel`.
