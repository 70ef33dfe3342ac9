# B57: one frame holds a worker for up to 23 s

- Status: mended
- Promises: P90
- Tests: EngineBoundsTest

## How it showed

With one frame for each worker, local queries got 429 for 9 to 23 s. This breaks P90 of [the promises](../../acceptance/promises.md).

## Cause

`Terms` and `Route` fill tables whose hash has no secret, and `Reporter` repeats the terms for each of 60,000 return addresses.

## Fix

- Terms may be no longer than the directory can explain (`Terms.mostBytes`), and their lists are decoded into trees.
- A site answers at most 8 nodes that its directory lacks, and an origin deals with at most 64. A number far beyond the directory is malformed at once.
- A site reads 4,096 entries of a batch in a slice, and sends no report until it has read the rest.

The review had also read these, and not reproduced them:

| what | outcome |
|---|---|
| `Ledger.outstanding`, `CallGraph.vertices` and `PathChecks.asked` hash a member's keys with no secret | Real: one report held the origin for 35 s. Mended by `SecretSeed.scramble`, as are a site's names of messages, the sites by attempt, tombstones and tags on paths. Held reports, versions by peer, kept versions and the disclosure log's names are now in maps that bear collisions. Only the ledger has a test. |
| A batch is read in one go | Real: 100,000 calls were taken in one slice. Mended as above. A peer's tables were also searched one by one for each new header, and are now in a map. |
| `CallGraph.answer` costs its seeds for each answer | No longer so. Since B46 it queues one turn, which gives way. |
| Each send to a made-up node queues an event at every worker | Real, by return addresses, reports and faults. The engine no longer sends to such a number or probes it. |
| A member's words can appear in "it has no relation …" | True, and no crash or hang. It is not changed here. |

Going through [all the engine's collections](../../server/src/main/java/org/peerlog/datalog/engine/package-info.java) found more: made-up copies in faults made an honest origin's terms grow without end, made-up peers in a report were all
listed as awaited, a report's waiting levels were free, and the ledger paid for half of what it took. All are now bounded or charged.

## Test

`EngineBoundsTest`. Without the fix, 100,000 pins opened a site, frames left for made-up nodes, a whole batch was read in one slice, the colliding report took 35 s, and made-up copies filled the terms.
`HostileMemberTest.aSiteThatIsGivenNoWorkStillCountsItsTerms` now uses 3,000 pins, since its 100,000 are refused, and asks for more bytes for each.

## Cost

A query that meets more than 8 new nodes at a node that has not heard of them starts again. A member can still make one frame cost a frame of about 30 kB for each real node.

## Attempts to break it

A reviewer who did not write the fix reran the original case, which passed, and then attacked the origin with reports. Three attacks worked. All are mended, and each has a test in `EngineBoundsTest` that failed first.

| attack | before | fix |
|---|---|---|
| One node reports 80,000 messages as consumed. Its member's other node reports each as produced in a report of its own, and sends the first of those last. | That frame held the worker for 96 s, since the ledger read the consumed messages from their start for each. | It goes on where it stopped. |
| 1.4 million outstanding messages, which a node with 256 MiB for queries accepts. | Each `LINK_SILENT` fault then cost 300 ms, and the timers of 5 s cost 8.8 s. | The ledger counts messages by pairs of nodes. Timers look at the oldest 16,384 and at one for each pair. Only the end of an attempt looks at all. |
| A report of 131,000 made-up peers, to a query that has waited for a peer and has 1,000 entries in `missing`. | Each such frame took over 6 s. | The rewrite of `Blame` has since removed that search. |

With messages outstanding for more than 16,384 peers, a `waiting` notice may now leave out a peer, or name one whose neighbour on the same node is the slow one.
The changed test in `HostileMemberTest` asks for 48 bytes a pin where it asked for 10, and its former input is now in `EngineBoundsTest`, which asks that it is refused. It fails if terms are charged at their length alone.
