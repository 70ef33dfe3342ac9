# The standard rules

## The problem

A new member had to write Datalog, and the examples that it would copy were wrong in ways that an auditor can't see. A part that its maker did not list had no row. A
bill from non-members gave an incomplete audit with no rows. Two branches of 20 rivets added up to 20. [Modes](modes.md) and [dates](values.md) made correct
rules possible. This note is about writing them once, for everybody.

## Was this part bought from a non-member?

Such a part has its buyer as maker, and must never be certified, even if the buyer lists it and has a certificate for it. So `status` has to ask, for every part, whether some line of
this member's bills buys it from a supplier in `outside`. We guessed that a lookup of the bills by part would be cheap. It read 3.9 times the facts needed, because the maker of a hub
fastener uses it in thousands of its own assemblies, and audits keep meeting hubs.

These are single runs on 400 peers and 4 million facts, with two nodes on two cores of a busy machine, and the engine of 1c32a97. The main job took 14.7 to 17.3 ms of CPU an audit.
The variants were edits to the rules' text, installed in turn, and were not committed.

| how `status` finds out | suppliers in `outside` | facts read, over those needed | CPU ms an audit |
|---|---|---|---|
| Read the bills' lines by part | 1 | 3.90 | 25.9 |
| The same, but only if `outside` has a row | 0 | 1.11 | 19.4 to 23.9, by how `source` was written |
| For each supplier in `outside`, look for a line | 1 | 1.42 | 21.8 |

The last two meet the bound only because the benchmark has so few non-members. A real manufacturer has hundreds, and both would then read all of `outside` for every part.
So we kept the first rule and mended the lookup. It needs only the *distinct suppliers* of a part, which is what a database's skip scan gives. With an index on
`(part, supplier)`, `Snapshot.readDistinct` returns one fact for each supplier. The planner uses it for any lookup whose later columns nobody reads. The cost no longer depends on the
size of `outside`. A key of up to a page is still walked, though the skipped facts are not decoded or counted; a larger key is skipped by seeking.

Writing `source` straight over `bom` was no clear gain over going through `component` (19.4 and 23.9 ms in two spellings, against 20.6), so we kept `component`, which makes proofs readable.

## The result

Measured at cb5fbb6, on a seed that we had not tuned on, with [these commands](../bench/README.md#the-audit-under-the-standard-rules) but shorter warm-ups after the first. It is a scaled-down run:
400 peers in two processes on two cores, on a machine whose other cores were busy. Each turn had about 900 audits of 3,000 rows on average. No answer was wrong.

| | main job | standard rules |
|---|---|---|
| CPU ms an audit, with 100 writes a second | 20.6, 17.9, 19.5 | 17.7, 16.7, 19.9 |
| CPU ms an audit, with no writes | 13.3, 14.5, 12.8 | 12.6, 12.4, 9.5 |
| facts read, over those needed | 1.00 | 1.41 (1.48 in the ring, 1.09 in the braid) |
| tuples shipped, over facts needed | 0.78 | 0.71 |

The standard audit costs 0.74 to 1.02 times the main job. That is partly because a tenth of the main job's members ask a certifier, and none does here. Loading was about 30% slower for each fact,
since `bom` has three indexes. The bound of 1.5 on facts read is met, but not by much, and the further goal of 1.2 is not.

It was measured again at 229cc1c, with 20 million facts on 12 nodes, on an idle machine and seed 48. The two ran in turn, three times for 12 s, at 400 audits and 1,000 writes a second.
The main job took 26.6, 23.0 and 24.3 ms of CPU an audit, and the standard audit 24.3, 21.9 and 23.9. The latter read 1.39 to 1.40 times the facts needed, and shipped 0.51 times as many tuples.

## Where used

The standard relations point upstream only, so a maker does not know who buys its parts.

| option | verdict |
|---|---|
| Each maker keeps a list `sold(part, buyer)`, as the benchmark's members do | Cheap, but a member that never loads it gives a *complete* answer that lacks every buyer. That is the worst failure for a recall. |
| Ask every member about every part found | Exact, but tells all members every assembly's name. |
| **Ask every member whether it buys from a maker, and offer that maker's parts only to those** | Chosen. It is exact with no further data, and incomplete if any member is away. |

The price shows at a hub. For a fastener that is in 91,609 assemblies at 400 members, the benchmark's rules with `sold` shipped 250,000 tuples. The form had shipped 3.2 million, and found 62,038 rows, when
it reached its memory limit on nodes with 2 GiB of heap. It said so. Running the walk at the peers, and not in the query, would need a way for rules to list the members.

## Quantities

A total is a sum that depends on other totals, which is recursion through an aggregate, and Peerlog refuses that. Listing each path with its product would be exponential with shared
sub-assemblies, and endless on a loop. So the form fetches the bills' lines, and the client adds them up in topological order. The lines include the supplier, since two non-members may
sell equal quantities of one part, and a set would merge them. Whatever the order never reaches is on or inside a loop. The sum is written twice, in Java and JavaScript, and a test holds the two to the same output.

## A new peer

A new peer must be at version 0 with no rules, so nothing can install them when it starts. Instead `peerlog load` and `peerlog import` do so when they find such a peer and have only standard
relations to write. Before, that write could only have failed.
