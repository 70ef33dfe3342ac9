# B643: the model of three copies was narrowed after a seed failed

- Status: mended
- Promises: P14, P126
- Tests: SimulationTest

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

Commit f5faf473. Seed 5103507 read a later version when two copies crashed at once. `ReaderTrio.restart` now keeps saved versions whenever another copy is down. Lost: any check that two lost disks give `version_gone`, and not a later version. Six of 4,655 seeds still fail (B510).

## Cause

The model took every crash for a lost disk, yet went on serving the latest write even if no disk had it. Real copies can't. It was then narrowed further than that called for, to one lost disk at a time.

## Fix

The 200 seeds run in three ways: no crash loses a disk; every crash does, as before the narrowing; and every crash does unless no other disk has the latest write.
The last lets two disks go at once, and demands a right or incomplete answer. Seed 5103507 passes in it. It still fails with `--lost-disks=ALL`, where both disks that had the write are lost. That is a lost write, which `ThreeCopiesTest` judges.
The needless `version_gone` of other seeds is B510.
That seed later lost its meaning: see [B3921](B3921-model-primary-meets-the-wrong-replica.md).
