# B132: a volley whose asker is light again is missing from the backlog

Status: mended

## How it showed

A reviewer's unit test of the fix for [B131](B131-heavy-flood-counts-as-backlog.md) got a forecast of 0 ms where the real wait was 3,400 ms. It passes without that fix. It has not been seen on a cluster.
A node could so admit a query that it should refuse at once, against P52 of [the promises](../../docs/promise-list.md).

## Cause

B131's first fix counted a heavy asker's waiting sites in the heavy backlog, and left them in the small lane. If the asker stopped being heavy before they reached the front, they kept their places, and nothing counted them again.

## Fix

A site now leaves the common backlog only when it leaves the small lane.

## Test

In `RunQueueTest`, `aVolleyThatIsLightAgainCountsAsBacklog`, which was expected to fail until now, and `aVolleyThatHasLeftTheBacklogIsInNobodysWayOnceItIsLightAgain`.

## Cost

A volley that was moved stays in the heavy lane until each of its sites has had a turn, even if its asker is light again.
