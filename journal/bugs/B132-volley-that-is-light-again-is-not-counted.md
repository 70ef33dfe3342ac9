# B132: a volley whose asker is light again is missing from the backlog

- Status: mended
- Promises: P52
- Tests: RunQueueTest

## How it showed

A reviewer's unit test of the fix for [B131](B131-heavy-flood-counts-as-backlog.md) got a forecast of 0 ms where the real wait was 3,400 ms. It passes without that fix. It has not been seen on a cluster.
A node could so admit a query that it should refuse at once, against P52 of [the promises](../../acceptance/promises.md).

## Cause

B131's first fix counted a heavy asker's waiting sites in the heavy backlog, and left them in the small lane. If the asker stopped being heavy before they reached the front, they kept their places, and nothing counted them again.

## Fix

A site now leaves the common backlog only when it leaves the small lane.

## Test

In `RunQueueTest`, `aVolleyThatIsLightAgainCountsAsBacklog`, which was expected to fail until now, and `aVolleyThatHasLeftTheBacklogIsInNobodysWayOnceItIsLightAgain`.

## Cost

A volley that was moved stays in the heavy lane until each of its sites has had a turn, even if its asker is light again.

## Attempts to break it

A tester who did not write the fix sent a real one-core node three volleys of 150 costly queries, 4 s apart, beside another member's audits. All 450 were admitted and completed within half of their deadline, and so did the 67 audits.
The tester did not read the node's forecast, and does not know whether the asker turned light while its sites waited, so this is light evidence.
