# B1885: `status` says "All is well" while the primary takes a token that a replica refuses

- Status: mended
- Promises: P81, P202
- Tests: access/status_misses_an_unfinished_revocation.py

## How it showed

The reproduction of [B1884](B1884-revocation-misses-the-primary.md) showed it. The replica lists the token as revoked, the token writes at the primary, and `peerlog status` exits with 0.

## Cause

Nothing compared a replica's revocations with its primary's list.

## Fix

A replica reports `revocation_unfinished` for each token that it refuses, and that the primary's last list has as live.
