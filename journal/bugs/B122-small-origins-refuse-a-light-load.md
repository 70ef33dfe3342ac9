# B122: without its other copy's help, a small origin refuses some of a light load

- Status: mended
- Promises: P52
- Tests: LoadTest

## How it showed

When the passing of queries to the other copy was removed, six runs of `LoadTest` missed their bounds. [B25](B25-replica-host-falsifies-audit.md) has the figures.

## Cause

Admission at a one-core origin relied on that help in a restart, beside a large audit, beside a flood, and in a burst. 534a749 misses the same six bounds
with `query.delegate` off.

## Fix

Four of the six runs now meet their bounds. `Pace` remembers its last 3 s before it finds an overload, and leaves out a flood's waiting queries. Refusals no longer wait for a worker ([B117](B117-late-refusals-in-a-burst.md)).
The removal stays, since the mechanism let a replica's host falsify audits.

Two runs remain. On seed 111, four very large audits reach the hub within five seconds, and beside a flood it has too little time for both them and the newcomers. About 15 of 986 are refused.
With a smaller share for the admitted audits none was, but admitted audits then missed in an overload, which is worse.
On seed 112, a token's very large audits fill its window at a one-core origin, and 9 of its 54 are refused. That was 2 before a waiting query had to show that its queue moves ([B108](B108-steady-overload-makes-queries-miss.md)).

`LoadTest.nothingIsRefusedBecauseTheBusiestNodePauses` then began to fail on seed 111 as well, for the same reason as the first of those. The hub gave its small sites a third to a fifth of its time,
beside a few large ones with seconds to spare, and their queue passed for an overload. Those large sites now [stand aside](../admission.md#a-few-large-queries-at-a-light-load), which mends that run.

Two more attempts were undone. A larger share for small sites beside overdue ones left 0 to 5 refused beside the flood, but made an admitted audit miss in two runs of six.
Letting a token's one costly query fill no place in its window mended seed 112, but 7 of 240 admitted audits then missed in an overload of a small origin.

That was tried again once admission [failed closed](../admission.md#failing-closed). It mended seed 112, but got audits refused on seeds 111 and 503, and 5 missed at a small origin on seed 502. Without it, each of the two runs has 5 refused.

At half load, the other runs of `LoadTest` refuse nothing unless a member floods or lies, or nodes have just restarted. These two need several very large audits at one core within seconds. Each attempt traded their refusals for misses, but we have not shown that every design must.

## `AbuseIT`

Its failures were put down to this bug, but had another cause: [B310](B310-bulk-frames-pass-for-an-overload.md).

## Test

`RunQueueTest.butALargeQueryWithTimeToSpareStandsAsideForAShortQueueThatLasts` fails without the rule for large sites.

The two runs of `LoadTest` that are marked `B122`. They keep their bounds and seeds, and are expected to fail. The other seed of each still passes, and runs unmarked.

A reviewer who did not write that split read it: each of the six runs still has both its seeds, with the same setting and bounds.

## Attempts to break it

A tester who did not write the fix ran 4 to 32 clients of small or middling queries for 20 s at a time, beside two or six clients whose query takes over a second alone. There were two nodes, each told to use one processor. All of about 166,000 queries were complete, and none was refused. The slowest large one took 5.4 s of its 15, and the slowest of the others 1.2 s. The time of the first line was not measured.

## Booking

[Booking](../booking.md) mends it. Beside very large audits, and at other origins beside a flood, none was refused on any of 16 new seeds.
