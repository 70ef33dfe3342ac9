# B713: `rules check` passes what `rules install` refuses

- Status: mended
- Promises: P105
- Tests: RulesUpgradeTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

The new rules reopen narrowed bills. `rules check` says "can be installed" and exits with 0. The install exits with 2. Shown in 2 of 2 runs; the control passes.

## Cause

`RulesCommand.check` calls `checkRules`, which does not apply `Widening`. It should name the exports that would widen.

## Fix

A check takes the options of an install, and runs the same method.
