# A member that breaks the protocol

## The problem

A supplier has a motive to make a finding vanish. It can always lie about its own parts and what is behind them. But at f03994f it could also
hide what an audit reached through honest peers. On real processes, a node that reported having consumed other nodes' messages got the main
audit a `complete` verdict without a third peer's uncertified part in 17 tries of 20. Three more lies were known: arriving first at a site with another
date or version, sending `Finish`, and writing into another peer's entry in `missing`.

Reading the protocol for others of the kind found these. Each has a test in `LyingMemberTest`. With their helpers adapted to the old messages, those tests fail at f03994f.

| the lie | what it did |
|---|---|
| Send an empty message with the id of an honest one, or report such an id as produced for oneself | The honest message was dropped as a duplicate, or left the ledger |
| Answer for a binding that was sent to another peer. Tags were 0, 2, 4 and so on | Under a negation, the added answer removed a true row |
| Say that another peer's call is complete, or call that peer in the origin's name so that it says so | A negation or an aggregate was decided early |
| Make the honest call first, with another continuation | The honest call was dropped as a repeat |
| Answer the query's second call for another peer, or have that peer run an altered second call | An honest maker's part got a status that the maker never gave |
| Report that the origin's copy has stopped | The query ended, and blamed the origin |
| Name the callee in the return address, with one's own node | The tuples were left out of the disclosure log |

## The design

A check for each lie would have left the next one open. Three rules cover most of them by construction.

**An attempt's id is a hash of its terms.** It is 64 bits of SHA-256 over the query's id and the encoded terms, which name the origin. A site is found by that id, and opens
only under the id of its own terms. A member that passes on another date has begun another attempt, whose reports the origin answers with `Finish`. Attempts no
longer supersede one another, since anyone could claim a higher number. The terms hold a random number, or a member could predict the next attempt's id and provoke the origin into
finishing it before it began.

**A message's name includes its sender.** Whoever receives an id replaces its top 16 bits by the node that the link or the seal has authenticated. That costs no bytes.
The ledger lets only the addressee consume a message. A member's messages are then like spontaneous events at honest sites, and the applied reports are still
a consistent cut of the honest ones. A message that a member sends and does not report blocks its addressee's reports, so the answer is incomplete.

**A tag is a capability.** The high half of a seed's tag, and all of a vertex's, is AES of its number under a key that never leaves the worker. Only a peer that a binding was sent or forwarded to
knows its tag, and such a peer could give any answer anyway by changing its own facts. A wrong tag ends the attempt. It must not be ignored, because honest peers
drop repeats by the tag's low bits alone, and may have run the liar's copy of a call in place of the true one.

Two kinds of reply mean more than "here is an answer", and so the tag is not enough for them. `complete` counts only from the node of the peer that was called, and only a peer's own call can
cause one. An answer that has been through the continuation counts only from the node of the peer that it names, and it carries a hash of the continuation that was run. That was at first not enough: see [B24](bugs/B24-supplier-forges-a-makers-pass.md).

Blame is separate. A node's words are kept only for its own peers and for names that are nobody's. Any entry that rests on a third node's word starts `according to node n7, of [forge]`.

## Options

Only the last in each row was built. The others were rejected by argument, and have no figures.

| for | rejected | why | built |
|---|---|---|---|
| the terms | The origin signs them | A signature check at each site costs far more than a hash, and adds 64 bytes to a frame | a hash as the id |
| the terms | Sites compare the terms of each message | The origin could not tell which terms a report rests on | a hash as the id |
| answers | Accept them only from the callee | A tail call is answered by peers that the caller has never heard of | secret tags |
| answers | A secret return address for each callee | A traced call would walk a shared subgraph once for each callee, and one binding's supplier could still answer for another's | secret tags |
| answers | Tolerate added rows | Below a negation or an aggregate, an added row removes or alters one | secret tags |

Vertex tags used to be unique by construction, and are now 63 random bits. Two of a call's million vertices collide with a chance of 5 in 100 million.

## A version's history

A query that started over pinned the number of each version. A peer that was restored from a backup meanwhile gave that number to another write, and the answer had rows of
both. Reports now carry the epoch in which the version was written. The origin refuses a report with the same number and another epoch before any row that rests on it leaves, and ends with `version_gone`.
Pins did not need the epoch, because the origin's check suffices. The `ExpansionCache` needed nothing: its entries name the store's generation, which changes whenever a store is reopened or replaced.
A client's `as_of` still names numbers only.

## The cost

`EngineBenchmark` ran the main job's audits, of 3,364 rows on average, through the engine alone: 400 peers, 20 million facts, 12 nodes. We compared 9d7b3f7 with add73cb plus 8a103e0. The machine was busy, so the two builds ran
at the same time, three times over. A time is the median of a run's rounds after the tenth; single rounds ranged from 3.7 to 7.9 ms.

| for one audit | before | with the defences |
|---|---|---|
| CPU, ms | 5.2, 4.9, 5.0 | 6.2, 5.8, 5.4 |
| MB allocated | 2.96 | 3.22 |
| kB sent | 183 | 192 |
| frames, and tuples shipped | 198 and 5,997 | the same |

**The defences cost 7 to 19% of the engine's CPU, and 5% more bytes.** We did not measure whole nodes, which also pay for TLS, sockets and HTTP.
No hash or cipher is among the 25 hottest methods. The new ones there count disclosures for each caller (4%, and more in hash maps) and look up a version's epoch (1.6%), so those are where to look next.

## Knowing that it works

`tools/simulate --liar` adds a node that tells ten kinds of lies. Its engine answers truthfully for its own peers, so a complete answer must be exactly the fixpoint and the usual oracle can judge it.
The first plan was an oracle that treats the liar's relations as unknown. That needs three-valued evaluation, and would have noticed less. The liar reads every frame and its own take no time, so it wins every race.

At f03994f, 84 of the first 300 seeds fail: 30 with a complete answer that lacks rows, 19 with false rows, 12 with a wrong version, and 23 with unjust blame.
At 4334e79, 5,688 seeds with a liar pass (from 500000 and from 700000). `tools/plant-bugs "With a liar"` undoes 16 checks, one at a time, and the simulation notices each within 410 seeds.

One wrong guess: the first test of an early `complete` used `count`, and passed on the old code, so it tested nothing. It now uses a negation.

The rule for blame is not one that holds by construction, and it broke within the hour. Another change, made at the same time, began to refuse a query that had lost its memory at a site.
It named the peer that the fault named, and not the node that sent it, and the 429 named nobody. The simulation found that in 5 of 154 seeds.

[SECURITY.md](../SECURITY.md#limits) says what a member can still do.
