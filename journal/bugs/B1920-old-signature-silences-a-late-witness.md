# B1920: an old signature lets a restore give up later writes

- Status: open
- Promises: P41, P123, P14, P108
- Tests: caveats/old_signature_silences_a_late_witness.py
- Kind: false-pass
- Symptom: If a peer's last placement was signed with `--go-on-from`, and both machines are rebuilt from node folders that are older than that, the peer does not stop when a node that has read a lost write connects late. `peerlog status` says that all is well.
- Workaround: Copy the nodes' folders again after each signature. After a restore, send again whatever was written since the backup.

## How it showed

An independent test of the fix of [B1840](B1840-restore-silences-a-late-witness.md) found it at e4af4d8c. It needs that bug's faults, at a peer whose owner has signed for an earlier loss.

The nodes' folders are copied once, and the store is backed up after the signature. x then revokes PIN, and z's audit of DOOR fails. x is restored, gets the present directory, and serves before z is back.
DOOR passes, and nobody has signed for the revocation. It showed in 3 of 3 runs.

x stops as it should if the folders were copied after the signature, which is the control. So it does if they get the directory before `peerlog restore` runs.

## Cause

`peerlog restore` drops a stamp that the node's old directory does not have. So `Stamping.isOnOwnersWord` holds again, and the old record does not say that the copy has gone on.
`Losses.skipIfDue` then takes the old signature for a new one, and marks the skip as giving writes up. That excuses every note, also one that was made under the signed placement itself, which `Reached.isSignedFor` would not excuse.
