# B1556: a restart forgets who was guessing part numbers

- Status: mended
- Promises: P104, P108, P202
- Tests: operations/restart_forgets_a_sweep.py

## How it showed

An independent test of the operator's tools found it at 8402eae0.

A rival guesses 12,000 numbers, and is denied and named. The maker restarts its nodes in turn. The rival reads again, and `numbers_guessed` is gone, though standard-rules.md promises a day. So a morning's `status` can miss the night's sweep. Shown in 2 of 2 runs; the control passes.

## Cause

`GuessBudgets` is only in memory. [The decision](../sweeps.md) admits the new budget, but the manual does not.

## Fix

The budgets that are used up are saved beside the disclosure logs, and read at a start. One that is only partly used still begins again, which a guesser can't bring about.
