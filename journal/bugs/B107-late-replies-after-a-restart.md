# B107: a crowd at restarted nodes gets replies seconds after their deadlines

Status: open

## How it showed

With 2,000 audits in a second and deadlines of 1 s, replies took up to 4.4 s. With 600 clients, about 2% came late, by up to 5.8 s. This breaks P35 of [the promises](../../docs/promise-list.md).

## Cause

A cold node reads, parses and checks each query before admission may refuse it, and `WarmUp` runs no query.

## Fix

An event loop that keeps meeting late queries, over 32 of them and for 100 ms, refuses the next without reading its token or its body (`Crowd`). A token with few of those queries is still read.
A pause alone refuses nothing, since a loop then catches up sooner. `WarmUp` rehearses that refusal 400 times before the node listens. Admission also has [its own thread](B117-late-refusals-in-a-burst.md) now.

What remains shows in the promise check's `restart` scenario, whose 600 clients each await their answer. Of about 45,000 replies, 3 came late, by up to 0.13 s, on a machine that was very busy.
It was 702 while one query in time ended a crowd. Counting a query as late after 200 ms, and not 300, gave 15, so that was undone. The cause has not been traced.
The next thing to try is to shorten the HTTP timer's grace of 700 ms by the event loop's own delay.

## Test

`acceptance/cases/run.py B107` runs that scenario, which CI expects to fail. The first case, a crowd of 2,000, passes. `CrowdTest` holds what is mended. Its crowd waits 8 s if nothing is refused unread. These are two runs each of the case's crowd, on two one-core nodes:

| rehearsals | the nodes serve after | replies over a second past the deadline | slowest reply |
|---|---|---|---|
| 1 | 3.9 to 4.0 s | 131, and none | 2.5 s |
| 300 | 4.2 to 4.7 s | none | 1.6 s |
| 1,000 | 5.4 to 5.5 s | none | 1.4 s |
| 3,000 | 6.7 to 7.2 s | none | 1.2 s |

## Cost

A node with one core starts about half a second later. A burst that takes over 0.4 s to read is partly refused, even if it would fit.
About a third of that crowd's refusals still come after its first second, which is [B109](B109-admitted-queries-miss.md).

The promise check then saw nodes on crowded cores take 10 to 23 s to listen. So the rehearsal now stops after 1.5 s, however far it has come. `WarmUpTest` holds that limit, and failed without it.
