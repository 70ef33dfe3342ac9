# B728: `sync` drops a live revocation if a rule gives the certificate

- Status: open
- Promises: P158
- Tests: writes/sync_drops_a_revocation_of_a_derived_certificate.py
- Kind: false-pass
- Symptom: `sync` drops a live revocation if a rule gives the certificate.

## How it showed

An independent review of the ways to write facts found it at a82eeb51. It needs an unusual setting.

A member's own rule derives `certificate` from its register. LEAF is revoked. An empty revoked.csv syncs with no flag, and LEAF passes. Shown in 3 of 3 runs; the control passes.

## Cause

DroppedRevocationCheck.java:46 reads stored rows, as all the checks do. `StandardTables.family` likewise ignores a member's own `same_standard`. Ask the installed rules, or guard every revocation.
