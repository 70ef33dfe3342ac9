# B2190: a backup that skipped a number passes for the write that the owner signed to keep

- Status: mended
- Promises: P41
- Tests: LostWritesTest

## How it showed

`RestoresSimulation` found it. The owner signs to go on from a write. The peer is then restored, with old folders, from a backup of another history that had skipped that write's number. It serves without the write.

## Cause

The roll call took any skipped number for the signed place. That was right while every skip gave writes up.

## Fix

Only a skip that gives writes up excuses it.
