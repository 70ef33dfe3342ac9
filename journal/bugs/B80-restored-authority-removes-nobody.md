# B80: after the authority's folder is restored, a removal does nothing

Status: open

## How it showed

With a backup that was one change old, the removal got a serial that was in use. Every command succeeded, and the member was still in. This breaks P84, P93 of [the promises](../../docs/promise-list.md).

## Cause

`MemberFolder` lets an equal serial pass.

## Fix

None has been made. The next thing to try: refuse one whose contents differ.

## Test

`acceptance/cases/run.py B80` runs `operator/restored_authority_removes_nobody.py`, which CI expects to fail.
