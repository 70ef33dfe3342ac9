# B1531: a snapshot that is copied over `data/` loses disclosures, and shows no gap

- Status: mended
- Promises: P92
- Tests: storage/snapshot_copied_in_place_hides_disclosures.py

## How it showed

An independent test of the feeds found it at 8402eae0. An auditor reads, the snapshot is taken, and the auditor reads again. The node is stopped, and the snapshot copied back as `cp -a` does. The log then has one read and no gap. If `data/` is deleted first, it has a gap.

## Cause

The snapshot has no `.stopped`, so the mark of the last stop survives and agrees with `disclosures-run.txt` (B1003). It does not say how long the logs were, and their files are overwritten by shorter ones.

## Fix

The mark of a stop lists each log file's size, and counts only while those are unchanged.
