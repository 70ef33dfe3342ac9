# B1971: the scenario `two-disks` takes a restore's skip for a lost write

- Status: open
- Promises: P43
- Tests: none
- Kind: tests
- Symptom: The promise check's `two-disks` fails with `lost_write` and `conflict`, though no acknowledged write is lost. CI does not run it.

## How it showed

An independent check of clients' records found it at 34c0b499, in its one run, with seed 197005. All five restored peers gave 409 to the first write after the restore, and both copies of each then lacked that write's row.
Both copies of each had every row of `ledger` that had been acknowledged.

## Cause

A restored peer [goes on at a number of 15 digits](../skipped-versions.md). The scenario's writer still sends `if_version` with the number from before, and it and the judge take any 409 to mean that the write took effect.

## Why it is open

No fix was tried. The writer must read the version again after a restore, and the judge must allow that one skip. Somebody else must then check that the scenario is as strict.

`acceptance/promise-check/check.py two-disks --seed=197005` shows it. It is not listed as this bug's test, since CI never excuses a `lost_write`.
