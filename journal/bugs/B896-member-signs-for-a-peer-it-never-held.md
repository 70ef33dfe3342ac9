# B896: a member can sign records as a peer that it has never held

- Status: mended
- Promises: P111, P85
- Tests: RecordTrustTest, access/member_signs_for_a_peer_it_never_held.py

## How it showed

An independent test of roles, exports and records found it at a82eeb51. It needs a hostile member.

A rival renews its node with `member request --peers rival,acme`. acme's owner signs nothing. `authority admit` lists the names, warns of nothing, and issues the certificate. An invented audit of acme, signed with that node's key, passes `verify --offline`. Shown in 3 of 3 runs; the control passes. SECURITY admits this only for former hosts and the administrator.

## Cause

The authority certified whatever peers a request named, and a record's check believed them.

## Fix

A certificate now marks each member that its node does not hold, with that owner's key (`Standby`). Such a node's record counts only with the owner's placement inside its signature. If a peer joins after another node has named it, `ca.pem` lists that key as unplaced.

Refusing the request was rejected, since a second peer or a second replica is admitted before it is placed. A certificate from 0.2.0 has no mark, and is believed as before.
