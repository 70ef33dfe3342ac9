# B245: a restored authority forgets a removed peer's left-over newcomer

- Status: open
- Promises: P4
- Tests: operator/restored_authority_forgets_a_left_over_newcomer.py
- Kind: data
- Symptom: If a peer is placed back on a left-over folder and removed before that has caught up, an authority whose folder is restored to before the removal forgets this. If the peer comes back and its other copy loses its data, the old folder is served.
- Workaround: Let a move end before you remove the peer, and back the authority's folder up after a removal.

## How it showed

It is a remainder of [B237](B237-removal-forgets-a-left-over-newcomer.md), which a tester saw twice on real nodes. The steps were that bug's, but before the peer came back the authority's folder was restored to just before the removal, and given the latest directory as the documents say. The old folder answered `complete` without an acknowledged write. Without the restore it answered 503, in `conflict`. This breaks P4 of [the promises](../../docs/promise-list.md).

## Cause

Only the authority's `removed/` folder remembers the newcomer. The latest directory no longer has the peer, so its return passes for a first placement.

## Fix

None was tried, since it was found after the code was frozen.

## Test

`operator/restored_authority_forgets_a_left_over_newcomer.py` is expected to fail.

## Cost

None.
