# B643: the model of three copies was narrowed after a seed failed

- Status: open
- Promises: P14, P126
- Tests: none
- Kind: tests
- Symptom: The model of three copies was narrowed after a seed failed.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

Commit f5faf473. Seed 5103507 read a later version when two copies crashed at once. `ReaderTrio.restart` now keeps saved versions whenever another copy is down. Lost: any check that two lost disks give `version_gone`, and not a later version. Six of 4,655 seeds still fail (B510).

## Cause

The model took every crash for a lost disk. Fix: draw the two apart, and with two lost disks demand a right or incomplete answer.
