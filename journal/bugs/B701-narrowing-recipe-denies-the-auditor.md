# B701: the recipe for secret bills denies the listed auditor, two tiers down

- Status: mended
- Promises: P151
- Tests: audits/narrowing_recipe_denies_the_auditor.py

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

Smelt exports `source` and `component` to itself and Acme, as standard-rules.md:120 says. Acme buys through Rivet Co, and its audit is incomplete with `denied`. Shown in 3 of 3 runs; the control passes.

## Cause

The manual's recipe left out the direct buyer, whose rule makes the call. The interface demands that both the origin and the caller are listed.

## Fix

The recipe lists the direct buyers too. A maker knows those, and needs to know no tier between them and the auditor. No code has changed.
