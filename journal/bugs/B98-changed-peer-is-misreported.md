# B98: a peer that is removed or restored in mid-query is misreported

Status: open

## How it showed

A removed peer was `"#4"` in a complete answer's `versions`. One that came back at a lower version was `unreachable` while it served. This breaks P13, P33 of [the promises](../../docs/promise-list.md).

## Cause

`Blame` takes names from the current directory, and `Pins` does not say that a version is gone when a paired copy lacks it.

## Fix

None has been made. The next thing to try: use the directory of the query's start, and give `version_gone`.

## Test

`acceptance/cases/run.py B98` runs `engine/verdict_after_removal_or_restore.py`, which CI expects to fail.
