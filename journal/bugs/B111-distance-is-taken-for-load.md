# B111: a longer route, or lost packets, get a light load refused

Status: open

## How it showed

At 10 small queries a second, 104 of 200 were refused after a route became slower. This breaks P52 of [the promises](../../docs/promise-list.md).

## Cause

`LinkDelay` takes the delay for a queue, and multiplies it by ten.

## Fix

None has been made. The next thing to try: ignore the delay of a sender that says that it is idle, and of a link that is retransmitting.

## Test

`acceptance/cases/run.py B111` runs `overload/slower_route_at_light_load.py`, which CI expects to fail. One node that loses 40% of its packets has the same effect, also at healthy nodes. The promise check's `lossy` scenario shows that, by chance.
