# A visit with no state at the node

[The origin's half](visits-at-the-origin.md) has the rounds and the queues, and [one page](one-walk.md) has the design that both began from.

## The problem

At 0.3.0 each node that an audit reached opened a site: tables, an outbox, a lease and a place in the origin's ledger, to be ended by a `Finish`.
Nearly all of them only copied records. A visit cost 290 µs of CPU, its two ends together, and a cold audit at 400 nodes took about 1,300 frames, against a floor of 250.
A walk's calls could also travel in three ways: pulled, directly from site to site, or as starts of a path.

## What we built

**One request and one reply.** A `Visit` has the attempt's whole terms, so it needs nothing that came before it. The reply leaves nothing in the node's hands.
A call that has no entry was not run, and the origin makes it again. So the node may stop after any record, which it does at 240 KiB.

**No binding is repeated.** An entry names its subgoal by its place among the visit's calls and those of the reply's earlier records.
The origin has numbered each of those already, so it needs no second lookup. A node also can't answer for a subgoal that nobody has named.

**What the node remembers.** The first version of each peer is kept until the origin says that the query is over, which rides in a later visit.
Pinned snapshots, checked exports and the hashes of the subgoals that it has sent are dropped after two idle seconds. The hashes may be lost or wrong at no cost but time:
the origin makes a call that the node has failed to follow, and drops a record that comes twice. A long walk adds no hashes, and the node follows none of its calls.

**A check brings its link's records,** with those of the maker's own sub-assemblies, locked under the link's ticket and padded to one size.
The node never learns whether the origin had the ticket, so it logs them as taken. The log may therefore say more than a query could read, but never less.

**A record outlasts midnight.** Its entry has the days on which it holds. A comparison of `today` with a date narrows them, and any other use of `today` leaves one day.

**Tables and old nodes share one message.** What was 0.3.0's visit is now `TableCalls`, with the same bytes. It takes a subgoal that has no record to a site, and all of a walk to or from a node of 0.3.0.

## What each change gave

**The answering nodes' CPU.** `EngineBenchmark`, patched to ask one audit at a time and to time every engine but the origin's: 400 peers, 5 million facts, no certifiers, no paths, and warm caches.
An audit had 3,770 rows. The seed was 31, which nothing was tuned on. The commits ran in turn on a quiet machine, three times each. There are no sockets in these figures.

| µs an audit | b35ece41 | dbf31255 |
|---|---|---|
| 200 nodes; 330 and 322 visits | 6,118; 6,119; 5,289 | 4,704; 3,735; 4,002 |
| 12 nodes; 59 and 56 visits | 2,206; 2,007; 2,246 | 1,719; 1,622; 1,572 |
| a visit, fitted from the medians | 14 | 9 |
| a row, fitted so, with the opening of its peer | 0.36 | 0.30 |
| the whole thread at 200 nodes, with the origin and the benchmark's own loop | 10,680; 10,510; 9,430 | 10,150; 8,480; 9,210 |
| bytes sent, at 200 nodes | 244,000 | 208,000 |

So the node's own work for a visit was a twentieth of the 290 µs, and is a third less now. The rest is at the origin, and in sockets, TLS and waking. **We did not measure a whole visit on real nodes again, and nothing here suggests that it has reached 100 µs.**
The larger gain is in frames. On a busy machine, runs of the same benchmark showed anything from a gain of 30% to a loss of 12%.

| by itself | gain |
|---|---|
| No site, report or `Finish` | 1,292 frames to 810 at 400 nodes, by [the origin's count](visits-at-the-origin.md) |
| A check brings its records | 810 to 772 |
| A thread's visits share their buffers | 2,836 kB allocated for an audit on 12 nodes to 2,409, with the counts of packs that came in beside it |
| Days in place of the day | Not timed. Twenty days of one dated rule cost three misses in place of twenty |

Certifiers still cost a site at the maker and at the certifier: 1,209 frames against 903, and a p99 of 575 ms against 484, in `RelayBenchmark` at 100 audits a second before checks brought records.

The node's half is 1,400 lines longer than it was, because tables keep their sites, reports and paths beside the visits.

## Options that we rejected

| option | why not |
|---|---|
| The node hands a subgoal with no record to its own tables, and says so in the reply | It would save a round trip for a certifier. But a duplicate of the visit may hand over other subgoals under the same id, and the origin would take the lost ones for done |
| Start the query again without a walk if it meets a node of 0.3.0 | The least code, but members upgrade over months, and a portfolio would not fit in tables |
| Consults that are sealed, and ride in visits by way of the origin | By our count of frames it would save about 190 of the 310 that certifiers cost an audit. But each consult takes two round trips in place of one, and the standard rules' certifier needs two in a row. It was not built |
| A maker passes on its certifier's version | Then a member could lie about an honest peer's version |
| One scope of tickets for tables and visits | A visit's reply shows the link's binding. An origin could open it with a ticket that it had been given for a private call |
| Log each visit by itself, as the design asked | An audit would make 2.5 entries for each of today's. The log is written at the query's end, or after two idle seconds |
| Witnesses' notes in the reply | They leave in the same write to the socket, so the engine need not know of them |
| One evaluator in place of two | Only the two walks over a plan's steps are alike, about 130 lines, and the compiled one would need about 60 to pause and fail. We estimated that by reading, and left it |

## What we got wrong

- **Tables first followed no calls.** A chain inside one peer that needs tables then took a round trip for each part. They now follow calls on their own node, once the origin has had to send them one.
- **Direct batches went with direct calls.** One switch served both, and a query with layers of tables rose from 4.9 round trips to 8.3. The tables have it back.
- **Records without bindings compress too well.** A thousand like parts shrank more than the 32 times that a reader allows, and so went raw. Such a block is now padded.
- **The guard against sweeps rested on the site.** It let a query ask freely about any part that its walk had reached there. The origin now vouches for those.
- **The hostile member in the acceptance tests echoed the newest wire version,** so it was sent visits that it could not read, and its lies were never told. It now names version 18, and sends both kinds of call. Lies in the new reply now have a case of their own.
