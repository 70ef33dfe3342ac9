# B1844: a node's folder from before the upgrade loses disclosures with no gap

- Status: mended
- Promises: P92
- Tests: operations/folder_from_before_the_upgrade_hides_disclosures.py

## How it showed

An independent test of the fix of [B1557](B1557-restored-folder-hides-disclosures.md) found it at fae2f5a7. It needs one lost machine.

The folder is copied, the node is upgraded, and an auditor reads a fact. The machine is lost, and this release starts on the copy. `peerlog disclosures` has neither the read nor a gap. The control, whose copy this release left, has a gap.

## Cause

`DisclosureLog.takeMarkOfStop` believes an earlier release's mark, which says nothing of the files. So such a start looked like a first upgrade.

## Fix

A mark whose file was created after it was last modified is a copy, and is not believed. So a folder of 0.2.0 that is moved to another disk shows a gap, as one of this release does.
A copy that is put back without the files' times is [B1955](B1955-timeless-copy-from-before-the-upgrade.md).
