# B1052: a format-1 peer whose disks are missing at the upgrade is served as new

- Status: mended
- Promises: P122, P108
- Tests: operations/format_1_peer_without_its_disks_serves_empty.py

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs an ordinary fault at both copies.

A format-1 peer has had writes. Both nodes start the new release without `data/`, as with a new unit that lacks `--data`. The peer is `serving` at version 0. One of 0.1.0 goes to `conflict`, as it should. Shown in 3 of 3 runs; the control passes.

## Cause

Format 1 wrote no `copies/PEER`, so `CopyRecord.inferredFrom` gives FOUNDING for the empty store. The node's `owners.txt` is in format 1's form (KnownOwners.java:91), which shows that the folder is not new.

## Fix

A peer whose line in `owners.txt` is in format 1's form, and that has neither a record nor a store, is recorded as having had writes.
