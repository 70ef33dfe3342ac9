# B650: a sync lifts a revocation by moving its day into the future

- Status: mended
- Promises: P158
- Tests: SlipGateTest

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

LEAF was revoked on 2026-03-01. Tonight's file says 2062-03-01. Expected a refusal without `--allow-removals`. The sync removes the revocation that counts, and LEAF is certified. Shown in 3 of 3 runs; the control passes.

## Cause

DroppedRevocationCheck.java:60 lets any kept revocation stand in for the dropped one, even if it has not begun. It should do so only if its day is no later than today, or than the dropped one's.

## Fix

`LiftedRevocationCheck` asks the peer's own rules what the part holds after the write, with the dropped revocation and without it. A difference from today on needs `--allow-removals`. See [one gate](../one-gate.md).
