# B1051: the upgrade steps drop the own rules of a member with format 1's standard rules

- Status: mended
- Promises: P105, P152, P202
- Tests: operations/earliest_standard_rules_lose_own_rules.py

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs plain use.

The member has added `status("PIN", "recalled").` After the upgrade `status` says that all is well. `rules upgrade` says that the rules are not built on the standard ones, and advises `rules standard | rules install -`, which asks only for `--widen`. The recall is then gone, without `--discard-own-rules`. Shown in 3 of 3 runs; the control passes.

## Cause

`StandardRules.releases` lacks that text, so `StandardUpgrade.isBuiltOnStandardRules` is false, and RulesCommand.java:110 then replaces the program unguarded. `StandardRelease.underlies` needs `evidence`, which those rules lack.

## Fix

The node's guard on own rules holds whatever the installed program is built on, so the install needs `--discard-own-rules`.
