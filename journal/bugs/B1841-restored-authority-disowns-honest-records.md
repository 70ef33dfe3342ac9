# B1841: a restored authority's folder calls a later peer's honest records forged

- Status: mended
- Promises: P111
- Tests: operations/restored_authority_disowns_honest_records.py

## How it showed

An independent test of the fix of [B1554](B1554-restored-authority-lets-a-rival-sign.md) found it at fae2f5a7. It needs one lost folder, and the manual's steps.

`labs` joins by "put another peer on a node", and its record verifies. The folder is restored, gets a node's `directory.txt`, and admits the requests again. By the new `ca.pem`, the record "is signed by a node that does not speak for labs". The control passes.

## Cause

The nodes' certificates have a standby's mark with no owner, so only a `placed-key` line lets them sign. `AuthorityFolder.standbyKeys` writes that line only for a certificate that the folder has and that has the mark. The one that it issues again has none, since the peer is placed by then.

## Fix

A folder that has been restored or copied writes that line for every key in each peer's placements, as far back as the directory has them. Those placements were in force, so no other key gains anything. It adds a line to `ca.pem` for each such key, once.
Of a removed peer it takes only the last placement.
