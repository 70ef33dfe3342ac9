# B692: `sync` drops a live revocation of a non-member's part

- Status: mended
- Promises: P158
- Tests: SlipGateTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

TAPE from Stickwell is revoked, and is in part.csv, as buyers' lists often have it. An empty revoked.csv syncs without `--allow-removals`, and the door passes. Shown in 3 of 3 runs; the control passes.

## Cause

DroppedRevocationCheck.java:55 guesses from `part` whose site certificate covers it, but `vouched_for` never reads `part`. Count every site certificate that could cover it.

## Fix

`LiftedRevocationCheck` asks the peer's own rules what the part holds after the write, with the dropped revocation and without it. A difference from today on needs `--allow-removals`. See [one gate](../one-gate.md).
