# B131: a flood of sites counts as everyone's backlog after its member is known to be heavy

- Status: mended
- Promises: P54
- Tests: RunQueueTest

## How it showed

`AbuseIT` failed in 2 of 11 runs, because an audit by the well-behaved client got 429 during `member-sites`. This breaks P54 of [the promises](../../acceptance/promises.md).
`tools/abuse --seconds 3 --alone 2 --only member-sites,recursion,query-text,download,aggregate,bindings FOLDER` shows it sooner. In runs of 3 to 50 seconds, on 8 cores each, it came in 3 of 18 at 534a749, and in 9 of 18 at f90c84c.
It is one cause of the fuzzer's refusals in [B112](B112-flood-gets-another-member-refused.md), which stays open.

## Cause

The first hundreds of a flood's sites are queued before their asker proves heavy. `RunQueue` moved each to the heavy askers' backlog only when it reached the front, and older sites of others stood before them.
So the node forecast a wait of 8 to 35 s for a query that would have passed them all, and refused it.

## Fix

Before a worker reports a backlog, it moves every waiting site whose asker has turned heavy to the heavy lane. That covers a member's flood under many names.
It replaces a first fix, which counted one token's sites elsewhere but left them in their lane, and so caused [B132](B132-volley-that-is-light-again-is-not-counted.md).

## Test

In `RunQueueTest`, `aFloodThatGoesOnIsNotEveryonesBacklogWhileAnOlderSiteIsAheadOfIt`, `aFloodThatProvesCostlyIsNotEveryonesBacklogWhileAnOlderSiteIsAheadOfIt` and
`aFloodThatGoesOnUnderTheSameHundredNamesIsNotEveryonesBacklog`. A reviewer who did not write the first fix wrote the last, which failed with that fix.
`AbuseIT` is unchanged: one commit let it excuse nine refusals, a review found that less strict, and the next commit undid it.

## Cost

One pass over the worker's small sites, at most every 25 ms, while it has a backlog and a heavy asker. It was not measured.

## Attempts to break it

A tester who did not write the fix **broke it for a flood under many names**, on two real one-core nodes. One member sent its own node 300 costly queries a second, spread over 100 tokens.
Another member's audits at that node, at an eighth of the capacity, got 429 in 40 of 45, 40 of 46 and 43 of 46 cases. The cause was not traced.
With the same flood under one token or ten, none was refused. Nor was any when one token's flood came from the other node.
