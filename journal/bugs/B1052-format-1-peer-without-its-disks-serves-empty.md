# B1052: a format-1 peer whose disks are missing at the upgrade is served as new

- Status: open
- Promises: P122, P108
- Tests: operations/format_1_peer_without_its_disks_serves_empty.py
- Kind: loss
- Symptom: If both nodes of a format-1 peer first start the new release without their data folders, the peer serves at version 0, and `status` says that all is well.
- Workaround: Check the peer's version after the upgrade, before any load.

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs an ordinary fault at both copies.

A format-1 peer has had writes. Both nodes start the new release without `data/`, as with a new unit that lacks `--data`. The peer is `serving` at version 0. One of 0.1.0 goes to `conflict`, as it should. Shown in 3 of 3 runs; the control passes.

## Cause

Format 1 wrote no `copies/PEER`, so `CopyRecord.inferredFrom` gives FOUNDING for the empty store. The node's `owners.txt` is in format 1's form (KnownOwners.java:91), which shows that the folder is not new.
