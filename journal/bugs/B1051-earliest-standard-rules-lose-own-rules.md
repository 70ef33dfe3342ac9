# B1051: the upgrade steps drop the own rules of a member with format 1's standard rules

- Status: open
- Promises: P105, P152, P202
- Tests: operations/earliest_standard_rules_lose_own_rules.py
- Kind: false-pass
- Symptom: `rules upgrade` does not know the standard rules of f03994ff, and the command that it advises drops the member's own rules. `status` does not call those rules old.
- Workaround: Save `peerlog rules get` first, and add your own rules to the new standard ones by hand.

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs plain use.

The member has added `status("PIN", "recalled").` After the upgrade `status` says that all is well. `rules upgrade` says that the rules are not built on the standard ones, and advises `rules standard | rules install -`, which asks only for `--widen`. The recall is then gone, without `--discard-own-rules`. Shown in 3 of 3 runs; the control passes.

## Cause

`StandardRules.releases` lacks that text, so `StandardUpgrade.isBuiltOnStandardRules` is false, and RulesCommand.java:110 then replaces the program unguarded. `StandardRelease.underlies` needs `evidence`, which those rules lack.
