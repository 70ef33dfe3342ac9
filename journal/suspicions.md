# What became of the review's suspicions

Each report of the review of 534a749 ended with what it had read or seen, and not reproduced. This is every such item.
A reviewer who wrote none of the earlier fixes traced each to its bug or its reason. A † marks those that were read again in the code; the others rest on the bug's record and its test.
None of the earlier fixes was taken out again to see its test fail.

**Not settled:** the machine that was lost, the one failure of `WideFaultsIT`, and what the report on overload read, which belongs to open bugs.

## Storage and versions

| item | outcome |
|---|---|
| A manifest, or a hostile partner's checkpoint, can make the start loop | True, and mended as [B4](bugs/B4-one-bit-hung-the-start.md). Since [B143](bugs/B143-forged-checkpoint-kills-node.md) a partner sends no files. |
| `RocksStore.open` takes any exception for corruption | True, and mended as [B10](bugs/B10-refused-rules-were-taken-for-damage.md). The store is refused and left as it is. † |
| A primary with a stranded write compacts the version that it serves | True, and mended as [B19](bugs/B19-stranded-write-expired-the-served-version.md). |
| Replaced rules that a release refuses empty a store, by way of an old hash index file, and refuse backups | True, and mended with [B10](bugs/B10-refused-rules-were-taken-for-damage.md). Such files are dropped. † |

## Operator

| item | outcome |
|---|---|
| After a swap of roles, `token revoke` leaves the token live | True, and mended with [B15](bugs/B15-moving-the-primary-loses-tokens.md) and [B77](bugs/B77-owners-token-goes-to-the-replica.md). The client asks for the roles anew. † |
| A product among its own components contains itself | True, and mended as [B37](bugs/B37-product-inside-itself.md). |
| Two placements in one `admit` move both copies | True, and mended as [B12](bugs/B12-two-placements-move-both-copies.md). |
| `--drop-tokens` brings back a node's old list | Mended with [B78](bugs/B78-drop-tokens-keeps-them.md). |
| A client whose first address has lost the peer does not try the second | Mended for reads with [B14](bugs/B14-replaced-machine-serves-on.md). † A write fails and asks for the right address, unless the second node made the token, so that no other host is shown it. |
| `restore` as root leaves files that the service can't write | True, and mended with [B100](bugs/B100-new-key-as-root-cuts-off-the-node.md). |
| A backup of an emptied peer replaces the good file | True, and mended as [B7](bugs/B7-backup-replaced-a-better-one.md). |

## Transport

| item | outcome |
|---|---|
| One exception ends a timer, the flusher or a link's dialling | True, and mended as [B139](bugs/B139-one-exception-ends-a-timer.md), in all four places. † The flush and the dial have no test. |
| A standard error that blocks stops the node | True, and mended as [B137](bugs/B137-blocked-log-stops-node.md). |
| A spill to a hung disk stops all HTTP | True, and mended as [B138](bugs/B138-hung-spill-stops-http.md). An event loop can still wait for a spilled block that the system has evicted. |
| Training ignores the control group's memory | Mended as [B140](bugs/B140-training-ignores-cgroup.md), with made-up groups. No real limit was tried. |

## Security

| item | outcome |
|---|---|
| A `--data` folder that exists already stays readable to others | True, and [mended](membership-suspicions.md). † |
| A JWT whose header is `null` gets 500 | True, and [mended](membership-suspicions.md). † |
| `CallGraph.vertices`, `Ledger.outstanding` and `PathChecks.asked` have no secret in their hash | True, and mended with [B57](bugs/B57-one-frame-stalls-a-worker.md). † More such tables were found later, as [B170](bugs/B170-colliding-names-hold-a-worker.md) and [B191](bugs/B191-colliding-steps-hold-the-planner.md). |
| A batch is read in one go | True, and mended with [B57](bugs/B57-one-frame-stalls-a-worker.md). |
| `CallGraph.answer` costs its seeds for each answer | Mended with [B46](bugs/B46-a-hub-fills-the-heap.md). |
| Each send to a made-up node queues an event at every worker | True. `LaneLinks` still does so †, but since [B57](bugs/B57-one-frame-stalls-a-worker.md) the engine sends to no such number. |
| A member's words appear in another's entry of `missing` | True, and mended as [B141](bugs/B141-words-in-anothers-entry.md). |
| Forged JWTs queue behind one lock | True, and mended with [B47](bugs/B47-a-stranger-fills-the-heap.md). They wait in a fair queue for each peer, and leave it when their client does. † |
| A primary's rules meet no limit at the replica | True, and mended with [B49](bugs/B49-entries-are-applied-without-memory.md). They may take 16 MiB. † |

## Engine

| item | outcome |
|---|---|
| A loss of memory hides an unreachable peer | True, and mended with [B84](bugs/B84-dead-peer-is-not-named.md). |
| A delegated query is run twice | No query is delegated since [B25](bugs/B25-replica-host-falsifies-audit.md). † |
| A node that answers pings but not queries is not failed over | One that is stuck now is ([B59](bugs/B59-hung-disk-is-not-failed-over.md)). One that ignores queries on purpose is not, and the verdict names its peers. The review did not count that as a bug. |
| An origin drops a new peer's `as_of` | True, and mended as [B21](bugs/B21-as-of-dropped-for-a-newcomer.md). |

## Language

| item | outcome |
|---|---|
| The recipe for a record's digest is wrong | True, and mended. The lines in docs/console.md are those of `AuditRecord.digest`. † |
| Two non-members' parts of one name share a bill | True, and mended with [B33](bugs/B33-import-merges-components.md). Such a document is refused. |

The rest of that report's notes are in [an entry of their own](language-review.md).

## Overload and promises

| item | outcome |
|---|---|
| `why` gets 503 when load makes it late | **Still so**, if its query ends with `deadline` or `limit`. † That is the open [B110](bugs/B110-load-is-blamed-on-a-query.md). |
| A long query's planning gets 429 at its deadline | **Still so**, if it spent most of that time waiting. † Late refusals are the open [B109](bugs/B109-admitted-queries-miss.md). |
| A complete answer that is being sent can lose its memory, or be cut short | The time that its client takes no longer counts ([B95](bugs/B95-slow-reader-is-cut-off.md)). **It can still end with `limit` or `deadline` under load** †, which is the open [B110](bugs/B110-load-is-blamed-on-a-query.md). |
| `why` on `where-used` denies a row while a member is down | Mended with [B28](bugs/B28-why-trusts-an-incomplete-answer.md). It gives 404 only for a complete answer. † |
| A site that has given up stays, and admission counts it | True, and mended as [B115](bugs/B115-sites-outlive-a-dead-origin.md). |

## From the project's own records

| item | outcome |
|---|---|
| Resident memory rises without end | Refuted as far as it was watched: it was level over [1.2 and 2.1 million writes](read-path.md#the-creep-in-resident-memory). Nobody has watched a node for days. |
| A one-core machine was lost at ten times overload | **Unexplained.** We do not know whether it ran out of memory or its host took it back, and that run has not been repeated. |
| `WideFaultsIT` once failed with "can't connect" | **Unexplained.** It was not a node that had yet to listen, since the test first asks every copy for its status over HTTP. † [The fault test's entry](fault-test.md) has what is left. |
| Seed 76013312 of the simulation fails | No fault of the engine: its mappings [ended just after the simulation's bound](../server/src/test/java/org/peerlog/simulation/package-info.java). With `--busy --paths` it passes now. That may only be because the engine has changed, and the seed now takes another course. |
| A node writes `pid` and opens its links before its client port | True, and no bug. A client that has had an answer must find `pid`, and nothing takes that file or a link for a sign that the node is ready. † The guide to operations had the order wrong. |
