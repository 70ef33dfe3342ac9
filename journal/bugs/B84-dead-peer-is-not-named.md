# B84: a needed peer that is down is not named

Status: open

## How it showed

After 1,000 other failures at one site, a dead member was neither named nor waited for. This breaks P31, P33 of [the promises](../../docs/promise-list.md).

## Cause

`Outbox` drops a site's failures beyond 1,000.

## Fix

None has been made. The next thing to try: never drop a member's first failure of each reason.

## Test

`acceptance/cases/run.py B84` runs `engine/many_failures_hide_a_dead_peer.py`, which CI expects to fail. The review found three more causes, which the case does not cover. A query that was passed to the partner named only its origin. `Blame` prefers an earlier attempt's list, so a peer that has come back is blamed for a dead one. And with a cut between two other members, a deadline of under 15 s can pass between attempts, so that the origin is named.
