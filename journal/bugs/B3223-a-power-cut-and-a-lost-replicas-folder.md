# B3223: a power cut and a lost replica's folder can hide lost writes

- Status: mended
- Promises: P1
- Tests: LostWritesTest

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78.
After a power cut, the replica's whole folder is lost, and the primary's data disk goes back by under half a minute. The peer serves without acknowledged writes, and says nothing.

## Cause

Only the replica synced its note in `reached/`. The primary hears a confirmation on the links' thread, which must not block.

## Fix

A copy with an unsynced note is not steady, so its flush goes to the pool. Each flush syncs the note after its frames have left, which at the primary overlaps the round trip before the acknowledgement.
A batch of writes takes four syncs where it took three, and one more wake-up. `thePrimarysNoteAloneShowsALossAfterAPowerCut` shows it.
