# B146: a replica's host can hide a revocation from a new primary

Status: open

## How it showed

A reviewer of [B73](B73-former-primary-makes-an-owners-token.md) gave a new primary a list that the last one had signed before a revocation. The revoked token was live there, though the last primary was running and knew better.
This breaks P81 and P89 of [the promises](../../docs/promise-list.md).

## Cause

A new primary takes its tokens from the replica alone, and nothing in a signed list shows that it is the latest.

## Fix

None was built. While the last primary runs, it could hand over its own list, or `owner place` could sign that list's digest. Either is a new exchange. If the last primary is lost, the replica is the only source.

## Test

`KeyringsTest.aReplicaCannotHideARevocationFromANewPrimary` is expected to fail.

## Cost

None so far.
