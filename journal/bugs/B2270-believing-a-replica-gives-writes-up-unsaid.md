# B2270: the signature that believes a replica also gives writes up, and nothing says so

- Status: mended
- Promises: P41
- Tests: LostWritesTest

## How it showed

An independent test on real nodes found it, and release 0.3.0 does the same. The primary moves and takes writes. Then a backup from before those is restored at the replica, as the runbook allowed.
The primary says that the replica has "no proof", that it is itself at version 0, and what to sign to believe the replica. After that one signature the peer serves without three acknowledged writes, which the primary's status never named.

## Cause

`--go-on-from` means both things. The refusal comes before the logs are matched, and so before the notes are compared with them.

## Fix

The refusal says that later writes are given up. It names the version that the node had noted, unless that is only a skip after the replica's last write. The runbook restores at the primary, where a backup needs no proof.

To take a former primary's code was rejected: that machine may now be the replica's, and still has its key.
