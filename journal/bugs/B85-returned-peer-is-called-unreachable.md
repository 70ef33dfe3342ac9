# B85: waiting queries call a peer `unreachable` seconds after it is back

- Status: open
- Promises: P32, P33
- Tests: overload/peer_comes_back.py
- Kind: operations
- Symptom: Queries that wait for a peer count against no limit. If more gather than it can serve when it comes back, they end with `deadline`, and not with 429.
- Workaround: Ask again.

## How it showed

33 to 40 of 55 queries said so, 4 s or more after both copies had resumed. This breaks P32, P33 of [the promises](../../acceptance/promises.md).

## Cause

There are two. `Blame` kept the name from the last attempt that had run to its end. And queries that wait for a peer count against no limit (`Admissions`), so all start again together.

## Fix

The first is mended with [B84](B84-dead-peer-is-not-named.md): a peer that is back is no longer called `unreachable`.

The second remains. In the case, about 11 s of work gathers for a hub, and comes back with 4 to 9 s left. Only a refusal in a query's first second would keep the promise, and its cost is not known then, since the peer that would show it is away. [The note on admission](../admission.md#what-no-design-can-promise) argues that no bound keeps both promises.

We tried one all the same: an origin let 15 queries await a peer, and refused more in their first second. In one run of the case, on a busy machine, 39 of 55 got a prompt 429, 10 completed, and 6 still ended with `deadline`.
So no more completed than without it, and most queries that need a dead peer would get 429 in place of the verdict that names it. It was undone.

The promise holds if the work that has gathered for a peer fits in the time that those queries have left when it returns.

## Test

`BlameTest.aPeerThatIsBackButHasNotFinishedIsLateAndNotUnreachable` shows the first cause, and fails without the fix. `acceptance/cases/run.py B85` runs `overload/peer_comes_back.py`, which CI expects to fail. Of its 55 queries, none now says `unreachable`, 12 complete, and 43 end with `deadline`.

## Cost

As for B84.

## Booking

[Booking](../booking.md) does not mend it: 23 of 55 ended with `deadline` in one run. A query that lacks a peer gives up its place, or an outage would get a light load refused.
