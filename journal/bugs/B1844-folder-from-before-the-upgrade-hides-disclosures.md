# B1844: a node's folder from before the upgrade loses disclosures with no gap

- Status: open
- Promises: P92
- Tests: operations/folder_from_before_the_upgrade_hides_disclosures.py
- Kind: security
- Symptom: If a node is rebuilt from a copy of its folder that was made while release 0.2.0 was stopped, the disclosure log lacks the reads since then, and shows no gap.
- Workaround: Copy the node's folder again after the upgrade.

## How it showed

An independent test of the fix of [B1557](B1557-restored-folder-hides-disclosures.md) found it at fae2f5a7. It needs one lost machine.

The folder is copied, the node is upgraded, and an auditor reads a fact. The machine is lost, and this release starts on the copy. `peerlog disclosures` has neither the read nor a gap. The control, whose copy this release left, has a gap.

## Cause

`DisclosureLog.takeMarkOfStop` believes an earlier release's mark, which says nothing of the files. Such a start can't be told from a first upgrade, so a fix would give each upgraded node one gap, or ask a partner.
