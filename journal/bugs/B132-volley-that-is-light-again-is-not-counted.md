# B132: a volley whose asker is light again is missing from the backlog

Status: open

## How it showed

A reviewer's unit test of the fix for [B131](B131-heavy-flood-counts-as-backlog.md) got a forecast of 0 ms where the real wait was 3,400 ms. It passes without that fix. It has not been seen on a cluster.
A node could so admit a query that it should refuse at once, against P52 of [the promises](../../docs/promise-list.md).

## Cause

B131's fix counts a heavy asker's waiting sites in the heavy backlog, and leaves them in the small lane. If the asker stops being heavy before they reach the front, they keep their places, and nothing counts them again.

## Fix

None has been made, and B131's journal says what to try. B131's fix stays, since without it one member's flood gets others' queries refused, and this needs a volley that stops and then waits for over a second.

## Test

`RunQueueTest.aVolleyThatIsLightAgainCountsAsBacklog`, which is expected to fail.
