# B2002: after a restore, a resent write is refused though none has followed

- Status: mended
- Promises: P6, P8
- Tests: LostWritesTest, RetentionTest

## How it showed

An independent test of restores found it at 9c8c6f1b. A write with `if_version` gets no reply, one copy is restored, and the write is sent again. It gets 409, which a single writer takes to mean that it was saved.

## Cause

The restore skips to a new version, and `if_version` compared only numbers.

## Fix

`if_version` takes a version from which [only skips have followed](../skips-are-no-writes.md). The restore still skips, since the other copy may be as old as the backup.
