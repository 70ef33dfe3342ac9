# B1192: a sync lifts the revocation of a certifier's certificate by changing it

- Status: mended
- Promises: P158
- Tests: writes/stand_in_lifts_a_certifiers_revocation.py

## How it showed

An independent test of [the gate](../one-gate.md) found it at f859535e.

LATCH has a certifier's certificate of 2024, and was revoked in 2025. Tonight's file says 2015, or `AS9100D`. The sync needs no flag, and LATCH passes. a82eeb51 did the same.

## Cause

For a certificate that it could not see, `LiftedRevocationCheck` let any earlier revocation to a similar standard stand in for the removed one.

## Fix

Where the rules ask another peer, a stand-in must have the same standard, and a later day that has come. Correcting such a revocation to an earlier day therefore needs `--allow-removals`.
