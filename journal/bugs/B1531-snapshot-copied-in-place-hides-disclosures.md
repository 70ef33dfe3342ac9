# B1531: a snapshot that is copied over `data/` loses disclosures, and shows no gap

- Status: open
- Promises: P92
- Tests: storage/snapshot_copied_in_place_hides_disclosures.py
- Kind: security
- Symptom: If a snapshot of a running node's `data/` is copied over that folder after an orderly stop, later disclosures are lost with no gap in the log.
- Workaround: Move `data/` aside before you put a copy back.

## How it showed

An independent test of the feeds found it at 8402eae0. An auditor reads, the snapshot is taken, and the auditor reads again. The node is stopped, and the snapshot copied back as `cp -a` does. The log then has one read and no gap. If `data/` is deleted first, it has a gap.

## Cause

The snapshot has no `.stopped`, so the mark of the last stop survives and agrees with `disclosures-run.txt` (B1003). It does not say how long the logs were, and their files are overwritten by shorter ones.
