# B1552: one bad bit in `owners.txt` lets the administrator take a peer

- Status: mended
- Promises: P88, P78
- Tests: operations/damaged_owners_name_gives_a_peer_away.py

## How it showed

An independent test of the fixes of B1357 and B1359 found it at 8402eae0. It needs a bad bit and a hostile administrator.

One bit turns `x` into `z` in the primary's file. The administrator runs `place --new-owner`, and the directory comes by gossip. `owner token` then works with the new key, and the token reads a private relation. Shown in 2 of 2 runs; the control passes.

## Cause

`KnownOwners.read` mends a line only by the digests of the directory that is *offered*. If that changes the placement, the line passes for another peer's, and x for a new one. It is the mistake of [B1357](B1357-damaged-name-passes-on-rights.md) in the other file. The directory in force still has the digest.

## Fix

A line is also recognised by the digests of the directory in force, both at a running node and in `member install`.
