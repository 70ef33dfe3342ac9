# B1556: a restart forgets who was guessing part numbers

- Status: open
- Promises: P104, P108, P202
- Tests: operations/restart_forgets_a_sweep.py
- Kind: security
- Symptom: After a maker's nodes restart, a member that was denied for guessing is let in again, and `peerlog status` no longer names it.
- Workaround: Run `peerlog status` before a restart. After a crash, search the log for `seems to be guessing`.

## How it showed

An independent test of the operator's tools found it at 8402eae0.

A rival guesses 12,000 numbers, and is denied and named. The maker restarts its nodes in turn. The rival reads again, and `numbers_guessed` is gone, though standard-rules.md promises a day. So a morning's `status` can miss the night's sweep. Shown in 2 of 2 runs; the control passes.

## Cause

`GuessBudgets` is only in memory. [The decision](../sweeps.md) admits the new budget, but the manual does not.
