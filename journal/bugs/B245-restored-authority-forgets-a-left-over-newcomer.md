# B245: a restored authority forgets a removed peer's left-over newcomer

- Status: mended
- Promises: P4
- Tests: operator/restored_authority_forgets_a_left_over_newcomer.py

## How it showed

It is a remainder of [B237](B237-removal-forgets-a-left-over-newcomer.md), which a tester saw twice on real nodes. The steps were that bug's, but before the peer came back the authority's folder was restored to just before the removal, and given the latest directory as the documents say. The old folder answered `complete` without an acknowledged write. Without the restore it answered 503, in `conflict`. This breaks P4 of [the promises](../../acceptance/promises.md).

## Cause

Only the authority's `removed/` folder remembers the newcomer. The latest directory no longer has the peer, so its return passes for a first placement.

## Fix

The removal's line in the directory names the newcomer, so a restored authority gets it back with the directory.

[The roll call](../roll-call.md) has since taken the place of the copies' part in this.

## Test

`operator/restored_authority_forgets_a_left_over_newcomer.py`.

## Cost

The line of a removed peer has one more word.
