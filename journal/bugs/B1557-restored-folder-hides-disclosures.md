# B1557: a node that is rebuilt from a copy of its folder loses disclosures with no gap

- Status: mended
- Promises: P92
- Tests: operations/restored_folder_hides_disclosures.py

## How it showed

An independent test of the operator's tools found it at 8402eae0. It needs one lost machine.

The folder is copied without `data/peers/`, as the runbook says. Later an auditor reads a fact, the machine is lost, and the copy is started. It is filled from its partner, and `peerlog disclosures` has neither the read nor a gap. Shown in 2 of 2 runs; the control passes.

## Cause

`.stopped` and `disclosures-run.txt` go back together, as [B1003](B1003-old-disk-hides-disclosures.md) admits. `ReachedFile.isOriginal` already tells a copied note from the node's own, and the same test would do here.

## Fix

The mark of a stop also has the time of change of `disclosures-run.txt`, which no copy keeps. So a folder that is moved to another disk shows a gap too. [B1889](B1889-chmod-adds-a-gap.md) put the time of creation in its place.
