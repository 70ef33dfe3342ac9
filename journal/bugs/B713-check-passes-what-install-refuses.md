# B713: `rules check` passes what `rules install` refuses

- Status: open
- Promises: P105
- Tests: audits/check_passes_what_install_refuses.py
- Kind: operations
- Symptom: `rules check` passes what `rules install` refuses.

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

The new rules reopen narrowed bills. `rules check` says "can be installed" and exits with 0. The install exits with 2. Shown in 2 of 2 runs; the control passes.

## Cause

`RulesCommand.check` calls `checkRules`, which does not apply `Widening`. It should name the exports that would widen.
