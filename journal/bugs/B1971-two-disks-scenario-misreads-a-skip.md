# B1971: the scenario `two-disks` takes a restore's skip for a lost write

- Status: mended
- Promises: P43
- Tests: LostWritesTest, promise-check/two-disks

## How it showed

An independent check of clients' records found it at 34c0b499, in its one run, with seed 197005. All five restored peers gave 409 to the first write after the restore, and both copies of each then lacked that write's row.
Both copies of each had every row of `ledger` that had been acknowledged.

## Cause

A restored peer [goes on at a number of 15 digits](../skipped-versions.md). The scenario's writer still sends `if_version` with the number from before, and it and the judge take any 409 to mean that the write took effect.

## Fix

The writer was right, and the 409 was the product's fault: [B2002](B2002-restore-refuses-a-resent-write.md). It still sends the version of its last write.
The judge was wrong in one line, which wanted the reply to be `if_version` plus one. For the first write after a restore, it now wants exactly the version that the peer's status gave, plus one.

One run with seed 197005 had five skips, 11,146 writes, and no `lost_write`, `conflict` or wrong answer. It shared its cores with other work, which took over half of them, and failed on deadlines and refusals (P34, P48, P49, P52).
It has yet to be run on cores of its own.
