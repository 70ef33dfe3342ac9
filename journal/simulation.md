# Simulating the engine

A wrong or silently partial answer is the worst thing that Peerlog can give, and the ways to one are races: a release that overtakes a subquery, a
node that restarts between two hops. Real processes meet few of these and never the same one twice. So the engine runs in one thread on a seeded
network, and every verdict is judged. [docs/simulation.md](../server/src/test/java/org/peerlog/simulation/package-info.java) says what is drawn and what is asserted.

## Judging an answer that has no single truth

For a complete answer the oracle is plain: a bottom-up fixpoint at the verdict's versions. It was written before its author read the engine's
evaluator. The hard part is "the rows of an incomplete answer are true", when a relation is private, a division fails, or an atom depends on its own
negation. Two ways were considered, and only the second built.

- *Three-valued evaluation.* Exact, but "possibly true" has no finite extension for a relation that nobody can read, and aggregates over it need
  sets of possible values. The oracle would be as intricate as the engine.
- *Two guesses.* Evaluate once as if nothing unknowable held, and once as if all of it did. A row must be in both results, and a complete answer
  must equal both. This never blames a right answer. It can miss a wrong one that happens to hold under both guesses.

A peer that the verdict does not list is unknowable too. That checks `versions` for free, and keeps a 400-peer seed cheap, since only the peers
that took part are evaluated.

Liveness is checked through blame: each entry of `missing` needs a cause in the seed, so a query that meets none must be complete.

## What it found

| finding | seen as | fixed in |
|---|---|---|
| A duplicate frame gave a site a turn with nothing to do, and it sent an empty report, which could outlive the query | "done while messages were in flight", seed 11 | a22f254 |
| A negation inside an aggregate had the same name in the chain of negations as the aggregate | a false `not_stratified`, seed 25 | cb91aba |
| When a bound column was generalized, its value was not kept with the parked frame | an exception, seed 6 | 302e132 |
| A node that restarted within one hop was sent a forwarded call with its old self's return address | an internal error where a retry was due, seed 369 | 395aa06, for the frame fuzzer, which found the same path |
| While a copy on a live node was not serving, the origin ran the whole query twice a second to see if it was back | seed 492 passed, but took 18,248,592 frames; 361,930 after | 37241a9 |

Seeds are those of the generator at the time. All but the fourth have a test in `RegressionTest`, which was seen to fail with the fix undone. No
wrong row was found. The last finding broke no assertion, and showed only because the runner prints slow seeds.

## Where the simulation itself was wrong

- It held `unreachable` and `deadline` to the nanosecond, and the engine's clock counts milliseconds. The judge now allows one.
- It refused `unreachable` before the deadline even in a verdict that `limit` had ended early. Such a verdict should name who was missing so far,
  provided that both copies had really been in trouble.
- Its links were one-way, so an origin that had only ever received from a node could not learn that the node had restarted. A real connection has
  two ends.
- Seed 36477 reported false rows, the one such report in 32,333 seeds. clingo agreed with the engine. A concurrent write had dropped a relation,
  and the oracle applied only the exports in force at the verdict. It now allows those of any moment in the query (1de6f3f); that seed then passed
  unchanged, and writes now change exports on purpose.

### A second look at those four

Each was checked against the promises by someone who had not written it. Two had let the system off.

| change | verdict |
|---|---|
| A millisecond of slack | **Weaker.** The promise is "when the deadline passes", and the engine could be early, since its clock rounds down. With the slack removed, seed 277 failed. The engine now waits for the next millisecond, and the judge is exact again (55b26ff). |
| `unreachable` in a verdict that `limit` ended | **Weaker,** twice over: it allowed that reason before the deadline, and for a peer that was about to come back. The exception is gone, and such a verdict now leaves those peers out (the same commit). |
| Connections have two ends | As strict. It changes the model and no assertion. `Links.Listener.lost` covers connections in both directions, and the real `Link` reports a closed or replaced one whoever dialled it. A silent restart still shows only on a probe. |
| The exports of any moment in the query | As strict as the promise, which does not say at what moment of a running query exports are read; the old oracle blamed right answers. An export withdrawn before the query was sent must still be refused: with the engine changed to apply an old version's exports, the default seeds fail. |

## Planted bugs

Each is a one-line edit of the engine at b8a768c, run on the 300 seeds of `mvn verify`.

| planted | seeds that fail | first | mostly as |
|---|---|---|---|
| Early "done": the ledger is settled with one message left | 257 | 1 | messages in flight |
| Early "done": work left over is not counted | 65 | 4 | rows missing |
| Reports are applied before their causes | 102 | 1 | unjust blame |
| Early negation: released with deeper messages outstanding | 145 | 1 | false rows |
| Early negation: released over a deeper failure | 34 | 1 | false rows |
| Early negation: a release also covers waits parked after it was sent | 3 | 78 | false rows |
| A duplicate message is not dropped | 72 | 1 | unjust blame |
| A duplicate answer is not dropped | 50 | 22 | exceptions, false rows |
| A new attempt does not pin the old versions | 49 | 10 | unjust blame |
| Sites are not told to finish | 73 | 3 | state left behind |
| `to` is checked against the caller alone | 2 | 45 | false rows |
| A stalled site does not probe its links | 11 | 1 | unjust blame |
| The ledger ignores a second site id from one node | **0** | | |

Planting was worth more than running longer. The late release was at first caught by one seed in 2,500: it needs a negation over a short remote
call, at a node other than the origin, while answers are still streaming in. Rules of that shape, and links of unequal speed, brought it to one in
100 (74e2e44).

The last bug survives, as it did 2,500 seeds of an earlier generator. I believe that the check only saves time: what the lost tables consumed is never reported, so the ledger
can't settle, and a probe finds the restart. That is an argument, not a proof, and the simulation does not time failovers.

## Runs

| commit | seeds | queries | frames | complete | of those, after a failover | failed seeds | time, 4 threads |
|---|---|---|---|---|---|---|---|
| 74e2e44 | 0 to 99,999 | 415,051 | 143,698,673 | 312,783 | 59,728 | 0 | 971 s |
| 37241a9 | 55,246 from 100,000 | 227,794 | 39,858,892 | 171,707 | 33,077 | 0 | 301 s |

The command is `tools/simulate FIRST COUNT --threads 4`; the machine was busy. Of the first run's seeds, 3,296 had 100 peers or more, and each of the
nine reasons for an incomplete answer came up at least 2,700 times.

## Not covered

Admission (which `LoadTest` has), a directory that changes in mid-query, and whether `missing` names every peer that it could.

## After the speed work

`tools/simulate 200000 111500` failed on five seeds with the code of a41db27, the first being 243725. No answer was wrong. Once reports were held
to share a packet, a node's word of trouble could reach the origin before the report that named that node. The origin then ended the query without
telling it, and a stub with no tables stayed there until the deadline. 9357fcf tells it, and the same 111,500 seeds then passed.

## After parcels and suspicion

Someone who wrote neither compared every fault test and simulation with 0d514df. The judge, the nemesis and the fault test of real processes
were unchanged. The simulated network had become more lenient in four ways, all undone in 2b7336e:

- A parcel that could not be opened marked both its ends as faulty, which excused a verdict that blamed them.
- A parcel that lay at the origin did not count as in flight.
- No seed kept to direct batches by the setting that small consortia use.
- The new draws came from the old dice, so each seed named another network than before.

A suspicion that lasts 740 ms still excuses blame in a hurried query, as a lost link does; that is the design. Seeds 1 to 6,499 then passed, with
75,453 parcels, 289 of them under a stale key. These bugs were planted at 77fd00a, and run on seeds 0 to 479. A run stops at five failures.

| planted | seeds that fail | as |
|---|---|---|
| One parcel in 16 arrives empty | 5 | rows missing, false rows |
| A parcel that can't be opened is taken as empty | 1 | rows missing |
| A parcel that can't be opened is skipped | 2 | unjust blame |
| A parcel is left out of the ledger | 5 | messages in flight, unjust blame |
| A bundle keeps only its last parcel | 5 | unjust blame |
| A bundle for a congested link is dropped | 3 | unjust blame |
| A bundle never carries the terms | 5 | unjust blame |
| A report that rests on another version is accepted | 1 | false rows |
| A stale key leads to no probe | **0** | |

The last only costs time, since the next attempt goes round that link; `FailoverTest` now checks the probe itself.

Three of the fuzzer's four saved findings had stopped reaching the bugs that they were saved for, since they are byte offsets and the encoding had
moved. Two were found again with the fixes undone. The third, a traced and an untraced address with one key, now meets two separate sets.

## After the expansion cache

The simulation hardly tested the cache. A seed has two to eight queries with three different dates, so a query seldom met an expansion that an earlier one had left
and a write had spoiled. Each seed now ends by asking two of its queries three more times, with writes in between (0083514). What comes before that is unchanged.

| planted | seeds of 300 that failed before | and now |
|---|---|---|
| A remembered expansion ignores all writes | 0 (21 of 3,000) | 124 |
| An expansion from a later version is used at an earlier one | 0 | 23 |
| An expansion remembers only its first lookup | 0 | 25 |
| An expansion is used on another date | 0 | 0 (14 of 3,000), so `EvaluatorTest` has a case for it |

**Two of 100,000 seeds then failed: 68121 and 99525.** No answer was wrong, but a query with a minute to spare ended with `deadline`. A hub had restarted, and
many nodes still held its old key for sealed batches. Each attempt found one of them, fetched one new key, and backed off for 1.6 s, over forty times.
Now the first batch that can't be opened makes the query's later attempts send directly (960c7d0). The seeds were not changed, and `FailoverTest` has the case.

| commit | `tools/simulate` | queries, without the repeated ones | complete | of those, after a failover | failed seeds |
|---|---|---|---|---|---|
| 960c7d0 | `0 100000`, in two parts | 414,991 | 310,348 | 58,372 | 0 |
| 960c7d0 | `0 10000 --proofs` | 74,942 | 64,062 | 7,215 | 0 |
| 960c7d0 | `0 10000 --modes` | 41,088 | 26,232 | 5,122 | 0 |

## After verified paths

The old workloads seldom have a chain long enough to learn: with paths on, about 2% of the small random programs start a link. So `LongChains` writes random
programs around loops of up to 40 links. All its calls follow one stored relation, which gives two oracles that evaluate no rule. A plain search says which peers a
verdict may name, and a search of each frame's bytes says who was shown a key. Both held for 1,500 seeds on the engine without paths, before they were used on it with them.
The old check on blame could not do the first job, since it accepts any dead peer.

| found by | what | mended by |
|---|---|---|
| the simulation | A liar's hint with an offer's header made an honest site send batches that its peers refused | refusing such a hint or start |
| reading | A walk had no deadline, so an endless recursion kept the walkers busy for ever | a limit for each walk at each node, and `RunawayWalkTest` |
| reading | Any member could write itself into a link's path, and was then told of every audit that reached that part | taking a path only from the link's own callees, which is now an invariant |
| reading | A failed read in a check was reported as a fault | dropping that check |

The simulation catches all 17 planted bugs. It catches 16 within 200 seeds. The last, in which a check's version does not become the query's, needs a write and a failover
between a check and its start, and has taken 520 to 1,200. So the 120 seeds of `mvn verify` would not notice it.

The newest is in the mapping of a loop that a write has broken. It survived 1,000 seeds, although a third of them now break and mend loops between rounds of queries. It was caught once those rounds were 30 s apart, which is long enough for a link to be mapped again.
A first form of it survived 600 seeds before that, and was not run again. With the same change, seed 2601521 found that a cancelled query did not tell the nodes whose reports were still waiting for their turn.

Three things were wrong with the simulation at first.

- No fault ever met a check. The window for faults was counted from time 0, and the learning had used it up. Every seed passed, and only a missing line among the counts showed it.
- One planted bug survived because its text matched an earlier line, where it did nothing. For some minutes that was taken to mean that such a fault is harmless.
- The offer's header first showed up while a bug was planted, and was counted as catching that bug. Every planted bug was run again once the true one was mended.
