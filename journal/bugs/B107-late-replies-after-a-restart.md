# B107: a crowd at restarted nodes gets replies seconds after their deadlines

- Status: open
- Promises: P35
- Tests: promises/late_replies_after_restart.py, overload/crowd_at_restart.py
- Kind: overload
- Symptom: A node that has just started can reply over a second after the deadline, under a crowd, and on one slow or shared core even under a light load.
- Workaround: Bring load back gradually, and give clients a timeout of their own.

## How it showed

With 2,000 audits in a second and deadlines of 1 s, replies took up to 4.4 s. With 600 clients, about 2% came late, by up to 5.8 s. This breaks P35 of [the promises](../../acceptance/promises.md).

## Cause

A cold node reads, parses and checks each query before admission may refuse it, and `WarmUp` runs no query.

## Fix

An event loop that keeps meeting late queries, over 32 of them and for 100 ms, refuses the next without reading its token or its body (`Crowd`). A token with few of those queries is still read.
A pause alone refuses nothing, since a loop then catches up sooner. `WarmUp` rehearses that refusal 400 times before the node listens. Admission also has [its own thread](B117-late-refusals-in-a-burst.md) now.

The promise check's `restart` scenario, whose 600 clients each await their answer, still showed the bug. So each late reply's stages were timed, and the event loop's stack was sampled. That found two more causes, which are mended.

- **The loop put new work before replies.** It ran only 64 tasks between two passes over its sockets, and a pass took up to half a second. Each reply is a task, and so is each new connection.
  One refusal was decided after 0.5 s and written after 6 s, and new connections lay unread for 9 s. Now a loop runs all its tasks first. The limit was there for a flood of connections,
  so `AcceptPacer` now admits more of those only after a look at the sockets, and a pipelined request waits for one too.
- **A stall of the loop ended a crowd,** after which 32 more late queries were read in full. Now a crowd ends only with a query that came after the last late one was read.

With four nodes on three cores of a busy machine, the first of these took the scenario from 1,761 late replies to 1,109, and its slowest refusal from 14.9 s to 6.0 s (one run each).

What remains is in the first seconds after a node listens. The loop then had a fifth to a quarter of a core, beside the compilers and the worker, and used about 2 ms for each request, although it refused most of them unread.
So with a core for each node, and both fixes, a task still waited for up to 2.8 s. The next thing to try is to refuse in `RequestDecoder`, with bytes that are ready, before Vert.x sees the request.

Replies are in time while a node's loops can refuse requests as fast as they come. That was about 500 a second for each whole core in a node's first seconds, and [over 5,000](B119-goodput-falls-in-an-overload.md) once it was warm. We have not shown that a new node can't do better.

### A third attempt

A profile of the loop in `restart` showed that two thirds of its time went to queries that it read in full, even while its replies were seconds late. So we limited those, and did not build the refusal in `RequestDecoder`, which could save about a tenth.

- A crowd lasts 1.5 s after its last refusal, so that each wave is not read again to count it. With over 32 connections open, 9 late queries make a crowd.
- Tokens that admission keeps refusing share a tenth of the loop's time (`RefusedTokens`).
- A trained node [ignores the cache's profiles](../jvm.md#the-caches-profiles-are-turned-off). That took the scenario's late replies from 1,397 to 265.

**The first two showed no clear gain on real processes.** Two new nodes, on a core each of a busy machine, ran with and without them, and then changed places. With 200 clients each, 212 and 21 refusals took over a second, against 63 and 131.
With 800 clients it was 665 and 1,083, against 336 and 1,910. Most came in the first seconds after the node listened. With half a core for each node, the scenario still counts about nine in ten of its admitted queries as missed, nearly all as late refusals.

The next thing to try is a whole query through the engine before the node listens, since the first answers take 3 s. The loop also gets only a fifth of the node's time, beside the compilers.

## Test

`acceptance/cases/run.py B107` runs that scenario, which CI expects to fail. The first case, `overload/crowd_at_restart.py`, had 17 of 4,000 replies late before these two fixes, and none after them (one run each).
`AcceptingTransportTest` and `CrowdTest` hold what is mended, and failed without it. The crowd of `CrowdTest` waits 8 s if nothing is refused unread. These are two runs each of the case's crowd, on two one-core nodes:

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

## Attempts to break it

A tester who did not write the fix flooded a node of 256 MiB, with and without the removal of the loop's limit on tasks. Two nodes and the flooders shared two cores, without TLS, and each flood lasted 8 s. No honest query failed, and the node lived.
Four floods of pipelined requests came over up to 1,400 connections, for a missing path, the console, `/metrics`, and with a false owner's proof. The slowest honest query took 0.18 s, and 0.31 s with the old limit (one run each). All three floods of [B47](B47-a-stranger-fills-the-heap.md)'s case were outlived.

In four floods of connections like [B194](B194-flood-delays-new-connections.md)'s, a query on a kept connection took at most 0.24 s, and 0.35 s with the old limit.
The slowest on a new connection took 2.8 to 5.6 s, and 1.9 to 4.4 s with the old limit. The medians were 0.6 to 3.7 s, and 1.0 to 3.1 s. Each run had only three to seven such queries, so B194 may be a little worse, but these runs do not show that it is.

## Slow start

[Slow start](../slow-start.md) ended the replies after the deadline in our runs of `restart`, with trained nodes on six cores. The bug stays open: a longer pause of a node would still cause them, and untrained nodes on fewer cores were not tried.
