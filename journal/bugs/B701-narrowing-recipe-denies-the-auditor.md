# B701: the recipe for secret bills denies the listed auditor, two tiers down

- Status: open
- Promises: P151
- Tests: audits/narrowing_recipe_denies_the_auditor.py
- Kind: operations
- Symptom: The recipe for secret bills denies the listed auditor, two tiers down.

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

Smelt exports `source` and `component` to itself and Acme, as standard-rules.md:120 says. Acme buys through Rivet Co, and its audit is incomplete with `denied`. Shown in 3 of 3 runs; the control passes.

## Cause

The walk calls `source@smelt` from Rivet Co, which must be listed too. So every tier between can read the secret bill, and Smelt can't know who they are. Let the origin ask, or correct the manual.
