# B1359: one bad byte in `owners.txt` stops a node

- Status: mended
- Promises: P38
- Tests: KnownMembersTest

## How it showed

An independent test of the operator's tools found it at cc548139.

One bit is flipped in the file, which the node writes itself. The node exits with `it is not UTF-8 text`.

## Cause

`KnownOwners` read the file as strictly as `KnownMembers` had read its own.

## Fix

A line that still has the digest of a present placement is written again from it, and a damaged digest only has the signature checked again. If the placement has changed too, a bad byte still stops the node, which then can't know the owner.
