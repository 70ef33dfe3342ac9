# B1193: a sync drops a revocation as it respells the part or the standard

- Status: mended
- Promises: P158
- Tests: writes/respelt_as_its_revocation_is_dropped.py

## How it showed

An independent test of [the gate](../one-gate.md) found it at f859535e.

`00417` is revoked. Tonight's export says `417`, and its revoked.csv is empty. The sync needs no flag, and DOOR passes. The same goes for a part's own certificate that becomes `AS9100D`. Either slip alone is refused. a82eeb51 took both together too.

## Cause

`LiftedRevocationCheck` asks only about the old spelling, and `EscapedRevocations` only about the revocations that stay.

## Fix

A removed revocation is also tried against each spelling of its part and standard that the write certifies anew.
