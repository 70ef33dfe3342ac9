# B2001: a witness stops a serving peer that has lost nothing

- Status: mended
- Promises: P43, P34
- Tests: LostWritesTest

## How it showed

An independent test of restores found it at 9c8c6f1b. x is restored, z reads it, and x is rebuilt from the same backups. When z's node starts, x stops until its owner signs.

## Cause and fix

As [B2000](B2000-second-restore-claims-lost-writes.md), with the note that z kept.
