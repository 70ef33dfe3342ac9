# B111: a longer route, or lost packets, get a light load refused

Status: open

## How it showed

At 10 small queries a second, 104 of 200 were refused after a route became slower. This breaks P52 of [the promises](../../docs/promise-list.md).

## Cause

`LinkDelay` takes the delay for a queue, and multiplies it by ten.

## Fix

A delay that comes in one step and then stays level for three samples is a longer route, and becomes the link's usual delay. A queue builds up instead.
The delay of a sender that is under 20% busy counts only after 30 late samples in a row, which is 3 s. A slow link that an idle node fills is so still seen.

That mends the longer route. What remains is that a query which lost packets have made late can get 429 at its deadline, in place of a verdict: 11 of about 5,000 in the promise check's `lossy` scenario.
Ignoring a crowd at a new node whose workers are idle left 3, but three audits of a simulated burst then ended with `deadline`, so that was undone.

A later run of that scenario, with each late refusal logged, had five. None had been queued for over 30 ms, or warned by any node. All five were at nodes that had had queries for under a minute,
where eight open sites count as a crowd, and those sites were probably only waiting for lost packets. One had also met a forecast of load.
A higher count would give `deadline` to queries that a small crowd at a new node makes late, which is the worse bug ([B110](B110-load-is-blamed-on-a-query.md)), so it was not tried.
The next thing to try is to leave out the sites that wait for a suspected node, and to ignore the delay of a link whose socket is retransmitting.

## Test

`acceptance/cases/run.py B111` runs that scenario, which CI expects to fail.
In `LinkDelayTest`, `aLongerRouteIsNeverABacklogAndAQueueOnItStillIs` and `oneLostPacketAfterAnotherFromAnIdleSenderIsNoBacklog`. In the first case, none of 200 was refused.
`aQueueThatLastsIsABacklogUntilItDrains` took a step of 200 ms for a queue, which is this bug. Its delay now builds up to 200 ms, and its bounds are the same.

## Cost

An overload of a slow link from an idle node is seen 3 s later.
