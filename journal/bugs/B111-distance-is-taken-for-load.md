# B111: a longer route, or lost packets, get a light load refused

Status: mended

## How it showed

At 10 small queries a second, 104 of 200 were refused after a route became slower. This breaks P52 of [the promises](../../docs/promise-list.md).

## Cause

`LinkDelay` takes the delay for a queue, and multiplies it by ten.

## Fix

A delay that comes in one step and then stays level for three samples is a longer route, and becomes the link's usual delay. A queue builds up instead.
The delay of a sender that is under 20% busy counts only after 30 late samples in a row, which is 3 s. A slow link that an idle node fills is so still seen.

## Test

In `LinkDelayTest`, `aLongerRouteIsNeverABacklogAndAQueueOnItStillIs` and `oneLostPacketAfterAnotherFromAnIdleSenderIsNoBacklog`. In the case, none of 200 was refused.
`aQueueThatLastsIsABacklogUntilItDrains` took a step of 200 ms for a queue, which is this bug. Its delay now builds up to 200 ms, and its bounds are the same.

## Cost

An overload of a slow link from an idle node is seen 3 s later.
