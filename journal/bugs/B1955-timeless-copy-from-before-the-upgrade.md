# B1955: a folder of 0.2.0 that is put back without its times loses disclosures with no gap

- Status: open
- Promises: P92
- Tests: operations/timeless_copy_from_before_the_upgrade_hides_disclosures.py
- Kind: security
- Symptom: If a node is rebuilt from a copy of its folder that was made while release 0.2.0 was stopped, and it is put back without the files' times, as with `cp -r`, the disclosure log lacks the reads since then, and shows no gap. So it does on a file system that keeps no time of creation.
- Workaround: Copy the node's folder again after the upgrade.

## How it showed

It is what the fix of [B1844](B1844-folder-from-before-the-upgrade-hides-disclosures.md) leaves. It needs one lost machine.

## Cause

The mark that 0.2.0 leaves at a stop is an empty file. Such a copy of it can't be told from the one that a first upgrade finds.

## Why it is open

Not to believe any such mark would put a false gap in the log of every node that is upgraded.
