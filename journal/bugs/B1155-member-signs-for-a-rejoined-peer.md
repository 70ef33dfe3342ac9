# B1155: a member can sign records as a peer that has rejoined

- Status: mended
- Promises: P111, P85
- Tests: RecordTrustTest

## How it showed

An independent test of the fixes of rights found it at d8cb371a.

Acme is removed. A rival renews its node with `--peers rival,acme`, and acme rejoins on other nodes. An invented audit of acme, signed with the rival's key, passes `verify --offline`.

## Cause

A removed peer got no standby's mark, and a rejoining one no `unplaced-key` line.

## Fix

A certificate marks a removed peer too, by its last placement.
