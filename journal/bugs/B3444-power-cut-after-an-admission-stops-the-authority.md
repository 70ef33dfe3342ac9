# B3444: a power cut after an admission stops the authority

- Status: mended
- Promises: P93, P192
- Tests: membership/power_cut_after_an_admission_stops_the_authority.py

## How it showed

An independent test admitted a new node, saw the command exit with 0, and shut the ext4 file system down with no flush. The directory had the node, and `issued/a.pem` was empty.
`authority admit` of the same request, `remove --peer`, `remove --node`, `place`, `rotate` and `show` all exited with 2: "issued/a.pem: there is no whole block that starts with -----BEGIN CERTIFICATE-----". The control, which syncs before the cut, passes.
membership.md says to keep this folder offline, so it may well be on a drive that is unplugged straight afterwards.

## Cause

`IssuedCertificates.replace` saves a node's first certificate with `TextFiles.create`, which does not sync, though the directory that lists the node is synced. `IssuedCertificates.all` parses every file at every step, and one bad file ends the step.
By the code, a renewal's `issued/earlier/*.pem` and the first files of `RemovedPeers` are written in the same way.

## Fix

That of [B3443](B3443-power-cut-after-init-leaves-no-cluster.md). A certificate that is already empty still ends every step, with its name: put the node's `node.pem` in its place.
