# B1960: a snapshot of hard links loses disclosures, and shows no gap

- Status: mended
- Promises: P92
- Tests: operations/linked_snapshot_hides_disclosures.py

## How it showed

An independent test of the fix of [B1889](B1889-chmod-adds-a-gap.md) found it. That fix caused it: at fae2f5a7 the case passes, as does the control.

The snapshot is made while the node is stopped. An auditor then reads a fact, and the snapshot is moved into the folder's place. The log has neither the read nor a gap.

## Cause

A link keeps the time of creation of `disclosures-run.txt`. Each start used to write over that file, and so over the snapshot's. That fix deleted only its own link, and the snapshot's mark stayed good.

## Fix

A start writes over the file, and only then deletes it.
