# B1921: after two installs of rules and a `forget`, a dead feed looks alive

- Status: mended
- Promises: P148, P202
- Tests: caveats/forget_after_two_installs_hides_a_dead_feed.py, RetentionTest

## How it showed

[The fix of B1891](B1891-new-rules-hide-a-dead-feed.md) admits it, and an independent test of that fix showed it on real nodes, in 2 of 2 runs. It needs plain use, as when an owner takes a secret out of its rules again.
The time changes at the next sweep, which is within the hour. The control installs once, and passes.

## Cause

`Retention.forgetBefore` drops the schemas before the oldest version's. `StoreState.lastLoadBy` knows an install only by its schema, so it takes the last of those for a write of facts.

## Fix

Before a sweep drops the schemas, it gives the versions of those installs the time of the last load. They have been forgotten, so no record can be checked against them. No format changes.
