# B2191: a witness that is away for 16 placements stops a peer for writes that were signed away

- Status: mended
- Promises: P34
- Tests: LostWritesTest, ReachedFileTest

## How it showed

[B1920](B1920-old-signature-silences-a-late-witness.md) admitted it as a cost. A scripted test showed it.

## Cause

Only the directory's history said that the owner had signed, and that keeps 16 placements.

## Fix

Each node keeps the time of the last signature, after its note in `reached/`.
