# B1841: a restored authority's folder calls a later peer's honest records forged

- Status: open
- Promises: P111
- Tests: operations/restored_authority_disowns_honest_records.py
- Kind: answer
- Symptom: If a new peer was put on nodes that were members already, and the authority's folder is then restored from an earlier backup, `verify --offline` exits with 5 for that peer's records.
- Workaround: Keep the `ca.pem` from before the restore, and verify with that.

## How it showed

An independent test of the fix of [B1554](B1554-restored-authority-lets-a-rival-sign.md) found it at fae2f5a7. It needs one lost folder, and the manual's steps.

`labs` joins by "put another peer on a node", and its record verifies. The folder is restored, gets a node's `directory.txt`, and admits the requests again. By the new `ca.pem`, the record "is signed by a node that does not speak for labs". The control passes.

## Cause

The nodes' certificates have a standby's mark with no owner, so only a `placed-key` line lets them sign. `AuthorityFolder.standbyKeys` writes that line only for a certificate that the folder has and that has the mark. The one that it issues again has none, since the peer is placed by then.
The directory shows that the key holds the peer, so the line could be written from that.
