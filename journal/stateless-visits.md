# A visit with no state at the node

[The origin's half](visits-at-the-origin.md) has the rounds and the queues, and [one page](one-walk.md) has the design that both began from.

## The problem

At 0.3.0 each node that an audit reached opened a site: tables, an outbox, a lease and a place in the origin's ledger, to be ended by a `Finish`.
Nearly all of them only copied records. A visit cost 290 µs of CPU at both ends, and a cold audit at 400 nodes took about 1,300 frames, against a floor of 250.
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

@@FIGURES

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
- **The hostile member in the acceptance tests echoed the newest wire version,** so it was sent visits that it could not read, and its lies were never told. It now names version 18, and sends both kinds of call. Lies in the new reply are tested in the simulation only.
