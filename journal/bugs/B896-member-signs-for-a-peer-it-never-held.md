# B896: a member can sign records as a peer that it has never held

- Status: open
- Promises: P111, P85
- Tests: access/member_signs_for_a_peer_it_never_held.py
- Kind: security
- Symptom: A member can sign records as a peer that it has never held.

## How it showed

An independent test of roles, exports and records found it at a82eeb51. It needs a hostile member.

A rival renews its node with `member request --peers rival,acme`. acme's owner signs nothing. `authority admit` lists the names, warns of nothing, and issues the certificate. An invented audit of acme, signed with that node's key, passes `verify --offline`. Shown in 3 of 3 runs; the control passes. SECURITY admits this only for former hosts and the administrator.

## Cause

AuthorityFolder.java:113 certifies whatever peers a request names, and RecordSignature.java:84 believes them. Fix: name an existing peer only with its owner's signature, or put the owner's placement in each record's signature.
