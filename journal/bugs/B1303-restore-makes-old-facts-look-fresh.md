# B1303: a restore that gives writes up makes old facts look freshly loaded

- Status: mended
- Promises: P148, P202
- Tests: caveats/restore_makes_old_facts_look_fresh.py

## How it showed

An independent test of the fix of B604 found it at cc548139. It needs an ordinary fault (at both copies).

Restore a backup that lacks a write, and sign for that. Every audit's `written_at` then gives the time of the signature, however old the backup is. The control passes.

## Cause

The entry that ends [a skip](../skipped-versions.md) is a version, and was dated like a write.

## Fix

A snapshot knows its last write, which is found by stepping back over the epochs of skips. `written_at` and `feed_stopped` go by that.
