# B728: `sync` drops a live revocation if a rule gives the certificate

- Status: mended
- Promises: P158
- Tests: SlipGateTest

## How it showed

An independent review of the ways to write facts found it at a82eeb51. It needs an unusual setting.

A member's own rule derives `certificate` from its register. LEAF is revoked. An empty revoked.csv syncs with no flag, and LEAF passes. Shown in 3 of 3 runs; the control passes.

## Cause

DroppedRevocationCheck.java:46 reads stored rows, as all the checks do. `StandardTables.family` likewise ignores a member's own `same_standard`. Ask the installed rules, or guard every revocation.

## Fix

`LiftedRevocationCheck` asks the peer's own rules what the part holds after the write, with the dropped revocation and without it. A difference from today on needs `--allow-removals`. See [one gate](../one-gate.md).
