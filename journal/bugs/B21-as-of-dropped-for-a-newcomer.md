# B21: `as_of` is dropped for a peer that the origin has not heard of

- Status: mended
- Promises: P20
- Tests: AsOfTest

## How it showed

A member joined while the origin was paused. Queries that reached it through a third member were complete at its latest version, although `as_of` named an older one. A misspelt name was ignored in the same way.

## Cause

Pins travel by a peer's number, and `Pinning` skipped a name that the origin's directory lacked.

## Fix

Before each attempt, the coordinator looks up every name in `as_of`. If one is unknown, the verdict is incomplete, with `unknown_peer` for that name.
The check is in the engine and not in the HTTP layer, so that it also covers proofs, and a directory that changes between attempts.

## Test

Both tests of `AsOfTest` got a complete answer on the old engine. `versions/as_of_is_dropped_for_a_newcomer.py` passes unchanged.

## Cost

A query whose `as_of` names a member that has since been removed still ends with `unknown_peer`, but no longer gives the other members' rows first. To get those, leave that name out.

## Attempts to break it

A reviewer who did not write the fix reran the original case on the merged code, and it passed. Among other uses of a peer that the origin lacks, one was unsound: [B123](B123-member-pins-a-newcomers-past.md).
