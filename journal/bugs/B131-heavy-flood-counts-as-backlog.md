# B131: a flood of sites counts as everyone's backlog after its member is known to be heavy

Status: open

## How it showed

`AbuseIT` failed in 2 of 11 runs, because an audit by the well-behaved client got 429 during `member-sites`. This breaks P54 of [the promises](../../docs/promise-list.md).
`tools/abuse --seconds 3 --alone 2 --only member-sites,recursion,query-text,download,aggregate,bindings FOLDER` shows it sooner. In runs of 3 to 50 seconds, on 8 cores each, it came in 3 of 18 at 534a749, and in 9 of 18 at f90c84c.
It is one cause of the fuzzer's refusals in [B112](B112-flood-gets-another-member-refused.md), which stays open.

## Cause

The first hundreds of a flood's sites are queued before their asker proves heavy. `RunQueue` moved each to the heavy askers' backlog only when it reached the front, and older sites of others stood before them.
So the node forecast a wait of 8 to 35 s for a query that would have passed them all, and refused it.

## Fix

It is mended only for a flood under one token. When a token with a volley of new sites is found heavy, at a new site or after work, all its waiting sites leave the common backlog at once. The order of turns is unchanged.

## Test

In `RunQueueTest`, `aFloodThatGoesOnIsNotEveryonesBacklogWhileAnOlderSiteIsAheadOfIt` and `aFloodThatProvesCostlyIsNotEveryonesBacklogWhileAnOlderSiteIsAheadOfIt`.
With the fix, none of 12 runs of the command above had a refusal. `AbuseIT` is unchanged: one commit let it excuse nine refusals, a review found that less strict, and the next commit undid it.

## Attempts to break it, and what is left

A reviewer who had not written the fix saw both tests fail without it, and attacked it with unit tests. The backlogs' counts stayed right through 180,000 random steps, and provoked passes came to 12 visits for each site opened. Two attacks worked:

- A flood that is spread over many tokens' names still counts as everyone's backlog. `aFloodThatGoesOnUnderTheSameHundredNamesIsNotEveryonesBacklog` shows that, and is expected to fail.
- The fix causes [B132](B132-volley-that-is-light-again-is-not-counted.md).

The next thing to try, for both: when a member or a token turns heavy, move all its waiting sites to the heavy lane, so that lane and count agree. That changes the order of turns, so `LoadTest` must be run.

On cores that were shared with other tests, before the fix, the client was also refused because one token's queries made the whole origin count as overloaded. That is B112.

## Cost

One pass over the worker's small sites each time that a token with a volley turns heavy. It was not measured.
