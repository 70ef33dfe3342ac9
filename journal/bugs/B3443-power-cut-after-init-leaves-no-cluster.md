# B3443: a power cut soon after `cluster init` leaves a cluster that can't start

- Status: open
- Promises: P3, P1, P38
- Tests: membership/power_cut_after_init_leaves_no_cluster.py
- Kind: operations
- Symptom: If the machine loses power within about half a minute of `cluster init`, every certificate and directory is empty, also the authority's. No node starts, so the writes that were acknowledged meanwhile can't be read.
- Workaround: Run `sync` after `cluster init` and `authority init`. After such a cut, make a new cluster, and move each folder `data/peers/PEER` into it as the runbook says for a trial cluster.

## How it showed

An independent test made a cluster on ext4, started it, installed rules, and had a write acknowledged. It then shut the file system down with no flush. `ca.pem`, `node.pem`, `directory.txt` and `node.conf` were empty on both nodes, and so were the authority's `ca.pem`, `directory.txt` and `issued/*.pem`.
Each start failed with "there is no whole block that starts with -----BEGIN CERTIFICATE-----". The stores and keys were there, but nothing is left to install the other files from. The control, which syncs after `cluster init`, passes.

The promise check's power cuts miss this, since they put only `data/` on the disk that fails.

## Cause

`TextFiles.create` syncs neither the file nor its name. `ClusterInit` and `AuthorityFolder.create` write all of those files with it. The node's later syncs make the names durable, and not the contents.

## A possible fix

Have `TextFiles.create` write a synced draft and rename it, as `replace` does. That mends B3444 too. `AuditRecord` also saves `--record` files with no sync; that was not tried.
