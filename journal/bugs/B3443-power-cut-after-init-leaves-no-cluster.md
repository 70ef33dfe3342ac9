# B3443: a power cut soon after `cluster init` leaves a cluster that can't start

- Status: mended
- Promises: P3, P1, P38
- Tests: membership/power_cut_after_init_leaves_no_cluster.py

## How it showed

An independent test made a cluster on ext4, started it, installed rules, and had a write acknowledged. It then shut the file system down with no flush. `ca.pem`, `node.pem`, `directory.txt` and `node.conf` were empty on both nodes, and so were the authority's `ca.pem`, `directory.txt` and `issued/*.pem`.
Each start failed with "there is no whole block that starts with -----BEGIN CERTIFICATE-----". The stores and keys were there, but nothing is left to install the other files from. The control, which syncs after `cluster init`, passes.

The promise check's power cuts miss this, since they put only `data/` on the disk that fails.

## Cause

`TextFiles.create` syncs neither the file nor its name. `ClusterInit` and `AuthorityFolder.create` write all of those files with it. The node's later syncs make the names durable, and not the contents.

## Fix

`TextFiles.create` and `createSecret` write a synced draft, rename it, and sync the folder, as `replace` does. So a crash leaves no empty key either, and a draft that fails is deleted.
The folder of a `welcome.txt`, and a record that is saved through a link, were not synced either, and now are. The other files that are written by hand were read: each is synced, or is a cache, or has a checksum.
It costs two syncs for each new file. The case cuts a real file system's power, which no unit test can.
