# The fault test

The simulations run the engine and the replication protocol without threads, sockets or disks. This test covers what they leave
out: real processes, seen only through HTTP. It was written from the [list of promises](../acceptance/promises.md), not from the code.

## Fixed before the first run

| | default (`mvn verify`) | long (`-Pfull`) | timed (`tools/faults timed`) |
|---|---|---|---|
| peers, all in one loop | 32 | 32 | 32 |
| nodes | 4 | 5 | 8 |
| askers and writers for each node | 2 and 1 | 4 and 2 | 4 and 2; a crowd of 2,400 for one kill and one pause |
| rest after each request | 50 ms | 10 ms | 10 ms; none for the crowd |
| deadline | 60 s | 60 s | 30 s |
| a fault is held at least | 1.5 s | 1.5 s | 4 s |
| faults | 5 | 17, then 6 at random | 8 |
| seed | 1 | 2 | 3 |

Queries that are meant to pass their deadline get 6 s. Anything that must happen gets 120 s. A peer may still be named for 5 s after
it is back. The timed limits are the promises' own: 3 s, 20 s and 1 s. The counts of faults are from before the cuts added below.

## How a history is checked

The hard part is a write that got 503 or no reply: it may take effect, perhaps later.

| option | why, or why not |
|---|---|
| Make each version's content a function of its number, and send every write with `if_version`. | Trivial to check, but blind to the worst bug: a version that is read, lost, and given to another write. |
| Search for an order of the writes that explains all answers, as a linearizability checker does. | Needless, since acknowledgements name their versions. |
| **Give each write an id that shows in the answers.** | Chosen. At the end, `as_of` tells which id made each version that no acknowledgement names. That gives one lineage for each peer, and every answer and status of the run must fit it. |

The model is a graph search of about 100 lines. It treats a peer that is absent from a verdict as unknown, not empty, so one routine
judges complete answers, the rows of incomplete ones, and who had to be named.

`as_of` repeats name only acknowledged versions. That was decided before the first run, and is a limit of the design, now listed with the
promises: a primary that is alone can't know that its replica showed a version which it never confirmed.

## How the network is cut

Firewall rules need root or a user namespace, and on loopback can't tell which node dials. So links pass through relays in the test's
process. Each node has its own hosts file, in which `localhost` is a different loopback address, and so the address dialled tells the
relay who is calling. No privilege is needed, and the nodes run unchanged. A relay holds bytes back rather than dropping packets, so
TCP's own back-off after a cut is not tested here; `tools/faults watch` on real machines covers it.

## What was wrong with the test

- **Its first run failed, and the test was at fault.** It took the write that sets up the data as acknowledged from time zero, and so
  called stale the 64 statuses that were read before that write was sent. The write now has its true time. Nothing else changed.
- **Its first cuts missed the queries.** The table of faults showed no retry for any cut between partners: a query keeps to nodes of
  its origin's parity, so partners exchange only replication. Cuts of links that queries do use were added, one to the default form
  and three to the long. Nothing was taken out.

## Results

No run found a wrong answer, a lost write, or a healthy peer blamed.

| form | time | complete | incomplete | acknowledged writes | applied unacknowledged |
|---|---|---|---|---|---|
| default, held to 2 cores (62c16b2) | 67 s | 601 | 10 | 1,372 | 7 |
| long (4a9f016) | 147 s | 19,313 | 99 | 44,253 | 61 |
| timed (62c16b2) | 2 min | 73,454 | 59 | 58,594 | 20 |

### Planted bugs

Each was a temporary edit, met by one run of the default form. All eight were caught.

| bug | what broke, and how often |
|---|---|
| The primary acknowledges before the replica has the write. | `BOTH_COPIES` 119, `FRESH` 2,543 |
| A copy serves from its disk without meeting its partner. | `CATCHES_UP_FIRST` 72, `FRESH` 356, `EXACT` 39, and three more |
| A lost link ends the query as complete. | `EXACT` 19, `NAMED` 1 |
| A retry does not keep the pinned versions. | `EXACT` 6 |
| A retry sends its rows again. | `NO_REPEATS` 13 |
| An unreachable peer is taken to be empty. | `EXACT` 283, `NAMED` 250 |
| An unreachable peer is reported before the deadline. | `NAMED` 315 |
| `if_version` is ignored. | `CONDITIONAL` 4 |

### Time

`tools/faults timed` at 62c16b2, one run, on 32 shared cores that were 89% idle at the start. "Slowest" is counted from the fault, or from the
request if that came later, over all queries at other nodes while the fault was held.

| fault | in flight | retried | slowest (goal: 3 s) | serving and writing again (goal: 20 s) |
|---|---|---|---|---|
| pause | 26 | 12 | 1.4 s | 0.2 s |
| kill | 24 | 12 | 0.2 s | 3.6 s |
| pause, with the crowd | 2,428 | 449 | **5.5 s: missed** | 0.2 s |
| kill, with the crowd | 2,428 | 1,041 | **3.4 s: missed** | 3.3 s |
| kill, empty disk | 23 | 12 | 0.2 s | 4.4 s |
| kill, old disk | 27 | 12 | 0.4 s | 4.5 s |

The latest verdict came 0.09 s after its deadline.

**The 3 s goal was not met with 2,000 in flight**, and this mode failed [until it was](#repeated-on-the-final-code). 375 of 26,473 queries took longer; all completed.
The nodes' logs point to capacity more than to failover. The crowd never rests, and the cluster answered about 1,900 a second, so in the
second *before* the pause the slowest at each origin already took 1.8 to 2.5 s, and 3.4 s at a node whose JVM had just restarted. A pause adds
1.3 s of standstill to that. A kill takes away a node's cores. To meet the goal, either a query must cost less, or admission must refuse
a query sooner than after 40% of its deadline. Neither has been tried. A second run, made to take a profile while other work filled the
machine, was slower still (9 s) and broke off when the paused node shut down as if signalled, just as the shell that had started the run ended.

## A second look, from outside

By someone who wrote neither the system nor the test above.

### The two changes to the test

- **24288d9 is as strict.** The only bound that it lowers is for statuses read before the set-up write was acknowledged. Those are the 64
  (32 peers, two copies each) of the wait for serving copies, which ends before that write is sent, so the old bound was simply false.
  No asker or writer starts until every set-up write has returned, so each of their requests has the same bound as before.
- **62c16b2 is stricter.** It adds four cuts and removes none. A cut names no node as faulty, so it excuses no failure and no verdict.
  The seeds are unchanged, and 120 s is respelled as 2 minutes.

### The promises, listed afresh

Every test that [the list](../acceptance/promises.md) named exists. It lacked the promises that are not about faults, overload among them, and
three that are. They are there now, three of them marked "no test". Two had never met a real fault, and got a long test each:

| test | what it does | first run | planted bug, caught by one run |
|---|---|---|---|
| `UploadFaultsIT` | Kills, pauses or wipes a copy while an upload stands in the middle of a row, with a reader at each copy. Then sends the file again, and reads again each version that was seen. | passed: 5 faults, 266 answers read meanwhile, 37 s | Rows are counted before they are durable. |
| `EntryFaultsIT` | Kills or pauses the node that was asked, 1 MiB into an answer of 100,000 rows, for the Java client and for the command line. Each row carries another peer's rising version, so two attempts can't be mixed unseen. | passed: 4 faults, 1,273 other answers, 26 s | The client keeps the first attempt's rows. |

One surprise, within the promise: with the replica paused, an upload got 503 with `rows` 65,536, and all 120,000 took effect when the
replica woke. `rows` is a lower bound. `UploadFaultsIT` asks a little more than is promised, namely that such extra rows leave no gap.

The promises with no test were tried once by hand at a41db27, but for the 30 ms. An answer of 1,210,000 rows completed with the default
settings. Neither node's log nor its `/metrics` held a token, a relation's name or a query's text, after good and bad queries.

### Repeated after the last fixes

At a41db27, one run each, on 8 cores of a shared machine with a load average of about 40. The random seed was chosen beforehand.
**Every promise that these runs judge was kept.**

| run | time | complete | incomplete | acknowledged writes | applied unacknowledged |
|---|---|---|---|---|---|
| `FaultsIT`, default | 36 s | 952 | 9 | 1,261 | 6 |
| `FaultsIT`, long | 185 s | 10,171 | 100 | 43,370 | 63 |
| `tools/faults random --seed 40961` | 164 s | 14,263 | 28 | 34,606 | 62 |

`UploadFaultsIT` and `EntryFaultsIT` passed there too. The timed form needs an idle machine and was **not** repeated, so the miss
with 2,400 in flight [above](#time) stands.

### The timed mode, again

It was run twice more, unchanged, after changes to the system, and failed both times on the same promise alone. With 2,428 in flight, the
slowest after a pause and after a kill took 5.1 and 3.7 s at b76ee23 (with a profiler on one node), and **4.9 and 4.5 s** with the code of a41db27,
where 605 of 28,268 queries took over 3 s. With about 25 in flight they took 1.3 and 0.13 s. In the profile, the JIT compiler had 35% of the CPU, and the links 19%.

What was done about it, and two more runs, are in [failover.md](failover.md).

After one later fix (9357fcf), someone who had written none of it ran `FaultsIT` once more, in both forms. Both passed, with 965 and 13,205 complete answers.

## What a large consortium does

Again by someone who wrote none of it, after the system had gained sorting at the origin, suspicion, refusal in mid-query, packs, cached scans
and the commit log. The runs above could not meet the first: a site sorts only above 16 nodes, and only when it calls three other nodes at once.
Their writers each await a reply, which the commit delay is built to leave alone. Nobody scans, and no deadline is short enough for a refusal.

So `WideFaultsIT` was added, and the other runs were left as they were. These were fixed before its first run:

| | |
|---|---|
| cluster | 10 nodes, since a query keeps to half of them; `query.sort-above = 0` |
| data | the ring, with 48 parts in six tiers under each core. One write in eight changes a tier, so packs stay in use. One question in six scans |
| load | for each node 2 askers and 1 writer; and 400 writes a second that await no reply |
| first test (seed 4) | ten faults, among them all nodes killed, and a commit log left as the only record of recent writes |
| second test (seed 5) | five faults, each 1 s after 900 askers have arrived with deadlines of 1 to 3 s |
| excused | `deadline`, for those askers only. Such a query can be late by itself on a slow machine |

Two counters were added to the node, so that the test can demand proof. Around each fault of the first run there were 969 to 42,323 bundles and
315 to 2,348 shared turns. Each pause and cut raised suspicion, and each crowd had 11 to 29 queries refused after they had begun.

### Its first run failed, and the system was at fault

One query of 3,711 named its own peer `unreachable`, 57 s before its deadline and with the other copy in reach (cc8d8ee). Two faults had met.

- **A replica that had been paused for 3 s took a checkpoint,** and stopped serving for some 40 ms to install it. Writes that await no reply had
  pushed entries out of the primary's log, which the test keeps short, before the replica had confirmed them. Those now stay (a18f799). The
  window of unconfirmed writes bounds them.
- **A query whose own copy stops serving got a verdict.** The simulation allows that, on the ground that "the client is sent to the other".
  But to a client a verdict is final. It now gets 503, or no verdict, and so asks the other copy (8cdf77d). A failed disk leads there too.

The test was not changed, and passed at a18f799, where the pause cost no checkpoint.

**Not mended:** in the first run, verdicts blamed `deadline` 7 times among 40,322 queries, though load should never be the reason. In the second there were
none among 35,844. We did not trace them. One cause was found and mended [later](#repeated-on-the-final-code).

### Planted bugs in the new parts

Each was met by one run, and all six were caught. The first three ran `tools/faults random --wide --seed 11 --faults 2`.

| bug | what broke, and how often |
|---|---|
| A pack ignores later writes to the tiers. | `EXACT` 244, `DURABLE` 57 |
| A cached scan is not patched. | `EXACT` 77, and two more |
| After a failover, only a bundle's first parcel is read. | `EXACT` 28 |
| A parcel sealed for a node's earlier life is taken to be empty. | `EXACT` 1: a narrow catch |
| The commit log is not replayed. | `DURABLE` 364, and five more |
| A query that is refused in mid-run ends as complete. | `EXACT` 90 |

### Tests that the code's authors had changed

All pass with what was restored (3cdc459).

| test | what was wrong | now |
|---|---|---|
| the simulation's `Suspicion` | One false alarm of 740 ms excused blaming that node for the rest of the seed. The figure itself is fair: the engine's is 750. | It excuses only the queries that it overlaps. |
| the replication simulation | Staged entries never survived a crash, though real ones may. Nothing checked that they were appended. | Half survive, and it is checked. No seed draws other dice. |
| `LobbyTest` | "Admitted" had come to include those refused later, in six tests. "Decided once" allowed any admitted query to be refused, or never decided. | Those tests demand no refusal. Only a query that would be late may be refused in mid-run, and each is decided by its deadline. |
| `DeliveryTest` | "At most three writes" could be read before any was made. | Exactly the three keys, and no ping. |
| `BadDiskIT` | A stopped copy was allowed to answer. | It must not. |
| `CrashTest` | The test of damage would have passed if the sound store had lost writes too. | It must hold them all. Its crashes still keep what was written and not synced; only a power cut tests that. |

### Repeated on the final code

Each cell is one run; seeds were chosen beforehand. The records are in [journal/results/faults](results/faults).

| | b6ff368 | f6e15fd | 4259f35 |
|---|---|---|---|
| `FaultsIT`, default and long | passed | passed | passed: 1,107 and 15,716 complete answers |
| `WideFaultsIT` | **failed** | passed, by luck | passed: 3,626 and 3,019 |
| `GarbageIT` | **failed** | passed | passed |
| the rest of `mvn verify -Pfull`; all of it took 15 min on 22 cores | passed | | |
| `tools/faults random --seed 68113`; with `--wide`, 52361, 70429 and 91807 | passed | | |
| `tools/faults timed`, on an idle machine | passed | | passed |
| [power loss on real machines](results/scale.md#power-loss-and-partitions) | passed twice | passed | |

Both failures were the system's, and no test was changed.

- **A query of 1 s blamed `deadline`, and did not name four peers that were down.** A restarted node had eight copies that were not serving. Each attempt
  finds one, and after four attempts the query backed off. An attempt that has learnt something is now followed at once (4259f35). On a much slower
  machine such a query could still run out of time first.
- **A frame too short for its time stamp closed its link,** where other malformed frames are counted and dropped (f6e15fd).

**The 3 s goal is met with 2,428 in flight.** At 4259f35 the slowest took 1.4 s after a pause and 1.4 s after a kill, with 653 and 1,022 retried;
recovery took at most 3.6 s. At b6ff368 they took 1.5 and 1.4 s, but that kill proves little: nothing was retried, and the nodes' logs show no answers in the
0.15 s before it. The clients had probably stalled.

On real machines, nodes that shared a core could not be reached by new connections for most of each run. We first blamed the C1 compiler and the rate, and a run with full compilation and
three eighths of the stream did the same. With a core each it was milder, and passed as the nodes warmed. `watch` does not judge that, and it is [not mended](../docs/limits.md#speed).
The same runs had 8 blames of `deadline`, with deadlines of 10 s.

After the last fix, another reader repeated the rest at 1a6d55f, once each: [power loss on 8 machines](results/scale/power-loss-6.txt),
and random faults with [seed 33417](results/faults/random-33417.txt) and, wide, [84263](results/faults/wide-84263.txt). All passed.

## After the expansion cache and the new engine

Nodes now remember subgoals' expansions from one query to the next, so the thing to look for was a stale answer after a write, a failover or a restart.
Someone who had written none of it repeated the runs. The fault test itself was unchanged. Each cell is one run, with its seed chosen beforehand, and
**no run found a wrong or stale answer, or a lost write.** The figures are counts of complete answers.

| | 0083514 or ec4c8cc | 960c7d0 | 2154c47 |
|---|---|---|---|
| `FaultsIT`, default and long | 994 and 15,357 | 975 and 15,334 | 1,035 and 15,417 |
| `WideFaultsIT` | 2,779 and 2,472 | 2,748 and 2,363 | 2,707 and 2,269 |
| `UploadFaultsIT`, `EntryFaultsIT`, `BadDiskIT`, `GarbageIT`, `RollingRestartIT`, `BackupIT` | passed | passed | |
| `tools/faults random --seed S` | 27183: 12,979; 57721: 9,203 | 14142: 14,232 | |
| the same with `--wide` | 31416: 4,953 | 16180: 4,959 | |
| [power loss and partitions on real machines](results/scale.md#power-loss-and-partitions) | 1,471 | 1,550 | |

The timed form needs an idle machine, and was **not** repeated. In the crowd of `WideFaultsIT` at 960c7d0, verdicts named a peer with `deadline` 37 times among 44,029 queries.

To see whether the test would notice a stale answer, we planted five bugs at e38abfa. Each met one run of `tools/faults random --seed 11`, the last two with `--wide`.

| bug | what broke, and how often |
|---|---|
| A remembered expansion ignores all writes. | `EXACT` 899 |
| An expansion from a later version is used at an earlier one. | `EXACT` 612 |
| An expansion remembers only its first lookup. | **nothing.** The [simulation](simulation.md#after-the-expansion-cache) catches it |
| A hash index file ignores later writes. | `EXACT` 320 |
| After a restart, the change feed lacks the writes since a file was built. | `EXACT` 171, `TRUE_ROWS` 7 |

**One failure is unexplained.** Apart from the runs in the table, `WideFaultsIT` failed once in this period, with five "can't connect" errors before any fault had been made.
It had four cores of an overloaded machine. The client uses those words both for a refused connection and for one that takes over 5 s, so starved nodes are a possible cause, but nobody showed that.
The test was not changed for it, and the failure has not been seen again.
A later reading rules starved nodes out. The test speaks plain HTTP, where the kernel completes a connection however slow the node is, and its queue of 4,096 has room for the crowd of 900.
That leaves a node that was not listening, or a test process so starved that its own 5 s passed. The client now says which it was.

### Tests that the code's authors had changed, again

Every change since 49bacc8 to the fault test and to the tests of the engine, the simulation, admission, the transport and the store was compared with what it replaced.

| change | finding |
|---|---|
| The simulation, `Peers` and `MessageFuzzer` no longer tick the engine. | As strict, or stricter. The engine has no tick now. The simulation wakes it only when it asks, so a forgotten timer is a missing verdict, and an empty node must ask for none. |
| `BatchRelayTest` expects 22 ms where it expected 50. | Stricter: it is an exact value, and the wait is shorter. |
| The simulation skipped a query that its origin refused for a mode. | That now excuses only workloads that have modes. Such a refusal is still not judged. |
| `LoadTest` replaced `ConsortiumTest`. | It had lost the bound of 0.5 s on the median refusal. Restored, and it passes. |
| The tests of the old caches went with them. | Two checks had no successor: a full cache stays within its budget, and a build that is cut short leaves no file. They are in `ReadLimitsTest`. |
| The fuzzer of costly requests no longer counts a 429 for its well-behaved client as a failure. | Looser. The client asks again, and the wait counts in its time. The list of promises now says so. |

### Changes that came with rebuilding damaged copies

Someone who had written none of them compared these with what they replaced.

| change | finding |
|---|---|
| `WideFaultsIT` no longer demands shared syncs around each fault, and `BadDiskIT` no longer damages the commit log. | Both mechanisms are gone. The faults, the load and the checks of promises are the same. |
| `BadDiskIT` expects a copy with a damaged table to be rebuilt, where it expected it to stop. | Stricter. It then wipes the other copy, so every write must be in the rebuilt one. |
| The replication simulation allows `conflict` when a damaged disk has lost its metadata, or when both copies are empty and no write was ever seen. | The first still demands a true fork, so it excuses only the new kind of damage. The second also excused a disk that was merely emptied, and now demands a store that was set aside. |

## Learned paths, long facts and damaged files

Again by someone who wrote none of it. The runs above could not meet the newest parts. Their loop has 32 calls and one peer in eight breaks the chain of tail calls, no fact is long, and no file
is damaged under load. Their checker also timed only incomplete verdicts. So `tools/faults loops` was added, and the other runs keep their faults, load and seeds.

| | |
|---|---|
| data | One loop of 96 tail calls, which one write in 50 breaks or diverts. Most writes hold a short fact and a text of 240 to 1,500 bytes, on both sides of the threshold for a long key |
| faults | Half are new: in every copy of a killed node, one file gets a flipped bit, loses its end or is deleted, and so does `paths`; or `paths` is old; or every copy is restored from a backup that was taken under load. The rest are the usual ones |
| also judged | `VERDICT_TIME`, for complete answers and 429s too, unless the node that was asked was paused. The run fails if no query used a path |

Each row is one run, on seven shared cores, with its seed chosen beforehand.

| run | faults | complete | incomplete | 429 | acknowledged writes | outcome |
|---|---|---|---|---|---|---|
| `--seed 71001` | 17 | 18,981 | 0 | 0 | 43,928 | passed |
| `--seed 71002 --wide` | 12 | 6,860 | 46 | 0 | 82,526 | passed |
| `--seed 71003 --crowd 600` | 10 | 15,068 | 3,127 | 41,596 | 23,727 | **`VERDICT_TIME` failed** for 312 of 59,791, by up to 3.0 s |
| the same, to see which were late | 10 | 18,616 | 3,194 | 35,572 | 24,195 | **likewise,** for 344 of 57,382, by up to 2.0 s |
| `tools/faults random --seed 71004` | 21 | 8,605 | 71 | 0 | 28,782 | passed |

One bug was planted: a check that reports all of a link's successors without reading the snapshot. One run of two faults caught it, with `EXACT` broken in 3,885 of 5,847 answers.

### What was found

- **A damaged manifest could leave half of a write, silently.** `CrashTest` used no long facts. Given one of each kind in every write, it failed at once: column families were flushed
  one by one, so a manifest that ended between their records gave a store at version 10 with its short facts and none of its long ones. Its partner would have sent only later versions.
  Flushes are now atomic. The real runs had not hit this, since they damage one random byte of one random file.
- **A node's first second is not within its deadlines.** In the second run with a crowd, every late reply was to a request that was sent as its node began to listen. For two
  late verdicts that we traced, the node counted 1.1 s and the client 2.1 s, so the time passed before the new JVM had read the request. It was [mended later](isolation.md#verdicts-that-came-late).
- **An unrelated commit had undone three earlier ones:** the events that a sorted answer passes on, with their two tests; the strict line of one known miss; and the replication simulation's
  narrower excuse for a disk without metadata. All three are back. That excuse is sound, but loose: one lost file excuses the rest of its run, though only for a true fork.
- **The ten known misses of admission keep their strict bounds,** each fails under `-Dmisses`, and each is in the limits, where two were understated. After seed 111 failed the case of a pause,
  its form in CI went back to seeds that were used in tuning, so it guards only against regression.
- **Paths return slowly after a node has lost its file.** Of two such losses on a loop of 90 peers, one was made good in 4 s. 100 s after the other, two audits in three still took over 50 hops, and not 7. All were right.

### Repeated after the last fixes

One run each, with new seeds, on nine shared cores. The two commits differ only in when a chain is mapped again, a change that 5c8507e takes back.
**No run found a wrong answer or a lost write.**

| commit | run | faults | complete | incomplete | 429 | acknowledged writes | outcome |
|---|---|---|---|---|---|---|---|
| just before the last fixes | `loops --seed 71005` | 40 | 46,170 | 87 | 0 | 112,054 | passed |
| 187d2dd | `loops --seed 82001` | 18 | 27,852 | 0 | 0 | 54,808 | passed |
| 187d2dd | `loops --seed 82002 --wide` | 10 | 8,306 | 0 | 0 | 38,061 | passed |
| 187d2dd | `loops --seed 82003 --crowd 600` | 10 | 44,946 | 1,529 | 12,660 | 36,718 | **`VERDICT_TIME` failed** for 66 of 59,003 |
| 187d2dd | `random --seed 82004` | 23 | 11,064 | 117 | 0 | 41,978 | passed |
| 187d2dd | `random --seed 82005 --wide` | 12 | 2,505 | 139 | 0 | 35,325 | passed |
| 5c8507e | `loops --seed 82006` | 16 | 22,798 | 36 | 0 | 45,498 | passed |
| 5c8507e | `loops --seed 82007 --wide` | 8 | 8,412 | 46 | 0 | 35,767 | passed |

The late replies came up to 1.23 s after their deadlines, and all were to requests that were sent as the nodes came back from being killed together. In that run, verdicts also named a peer with `deadline` four times.

`AnswerStreamTest` used to demand no verdict for an answer that has begun and then loses its memory, and now demands `limit`. The new test is as exact as the old, and such an answer is never complete.
But it holds another promise: the verdict now always comes, and in this case load is a reason. That is in [the limits](../docs/limits.md#failures).

## Delegation, held-back bundles and the new sockets

A checker who wrote none of that code found that the fault test hardly reached it.

- **A copy delegates only when its partner is much less busy,** and every run had loaded all nodes alike. `tools/faults delegation` presses on every other node. It also strikes briefly and often,
  resets connections, and asks for answers of several frames. A new counter shows that partners complete queries. The check that a copy's version never goes back now covers its verdicts.
- **A bundle is held back only in a round of eight nodes,** and a query keeps to nodes of one parity, so no run on ten nodes had held one back. With `--nodes 24`, a planted loss of those bundles broke `AVAILABLE` at once.
- **The first form of the new run was too weak.** It passed with a planted bug, by which a query that is taken back forgets the partner's versions. With more long answers, on the graph that fans out, that bug broke `EXACT`
  in 3 of 11,171 answers. So real nodes seldom take back a query in mid-answer, and the simulation remains the main check of that. The three runs of `delegation` at 724d973 are of the first form.
- **The simulation had never run delegation together with paths.** 3,000 seeds from 7100000 passed, once its watch on keys allowed both copies of the origin to see the keys in the query's own text.

Each run was made once, on 8 to 12 cores. "By a partner" counts only the queries that were completed during a fault or its recovery. **No run found a wrong answer or a lost write.**
The [raw results](results/faults) are kept for a9fca4c, which has the last fixes.

| server's commit | run | faults | complete | by a partner | incomplete | 429 | acknowledged writes | outcome |
|---|---|---|---|---|---|---|---|---|
| 724d973 | `loops --wide --seed 104729` | 17 | 18,387 | - | 138 | 0 | 59,226 | passed |
| 724d973 | `delegation --askers 8 --seed 130363` | 22 | 10,543 | 1,472 | 79 | 0 | 14,200 | passed |
| 724d973 | `delegation --loop --askers 24 --seed 155921` | 20 | 58,671 | 11,213 | 41 | 9 | 12,225 | passed |
| 724d973 | `delegation --askers 200 --seed 181081` | 18 | 26,821 | 2,033 | 229 | 129,607 | 28,329 | passed |
| a4e3fd7 | `delegation --seed 155921` | 12 | 11,958 | 1,990 | 0 | 0 | 10,102 | passed |
| a4e3fd7 | `delegation --seed 206369` | 33 | 19,514 | 2,972 | 392 | 100 | 24,820 | passed |
| a4e3fd7 | `loops --wide --crowd 600 --seed 224737` | 12 | 64,135 | 298 | 49 | 114,734 | 52,544 | passed |
| 18edf97 | `delegation --nodes 24 --askers 16 --seed 243091` | 16 | 12,057 | 717 | 273 | 0 | 27,386 | passed |
| 18edf97 | `random --seed 281117` | 26 | 21,421 | - | 117 | 0 | 52,439 | passed |
| 18edf97 | `loops --crowd 600 --seed 300007` | 14 | 74,444 | 898 | 65 | 182,954 | 40,345 | passed |
| a9fca4c | `delegation --nodes 24 --askers 16 --seed 320009` | 18 | 10,271 | 456 | 402 | 0 | 25,802 | passed |
| a9fca4c | `delegation --seed 340007` | 22 | 14,883 | 2,133 | 43 | 17 | 14,994 | passed |
| a9fca4c | `loops --wide --crowd 600 --seed 380041` | 12 | 37,466 | 578 | 60 | 152,659 | 56,861 | **`VERDICT_TIME` failed** for 1 of 190,114 |
| a9fca4c | `delegation --loop --seed 360007` | 16 | 46,608 | 9,168 | 0 | 0 | 11,504 | passed |
| a9fca4c | `random --seed 400009` | 20 | 12,781 | - | 86 | 0 | 37,307 | passed |
| a9fca4c | `delegation --askers 200 --seed 420001` | 8 | 11,914 | 1,304 | 54 | 58,496 | 12,238 | passed |
| a9fca4c | `loops --crowd 600 --seed 440009` | 10 | 53,004 | 429 | 1,823 | 78,852 | 29,790 | passed |

### What was found

- **One 429 came 1.058 s after its deadline.** Its request was sent at about the moment when its node began to listen, after ten nodes on eight cores had been killed together. We did not trace it further, and it is not mended.
- **Delegation lets a flood harm more.** `LoadTest`'s flood with a new token for each query held on the seeds that were used in tuning. On seeds 9001 to 9016, three had a reply over a second late, which the last fixes mended.
  Seed 9016 still has 6 of 817 admitted audits refused at their deadline, and 17% of other origins' audits refused. With delegation off, before those fixes, all sixteen held and at most 2% were refused.
- **Nothing tested that a complete answer becomes incomplete when its last rows are dropped.** A planted bug that left it complete passed all of `AnswerStreamTest`, which now has that case. No run on real nodes has cut an answer short so.
- **Two tests had lost a case that still passes,** and both cases are back: forty chains side by side in `BatchRelayTest`, and the small memory in `RunawayWalkTest`.
- **One planted bug no longer matched its code,** so `tools/plant-bugs` stopped there. It is mended, and caught.
- **The test of how soon a stopped node is suspected** asked for more than ten samples on one seed, which was a matter of chance. Its replacement keeps both real bounds on eight seeds, and fails when the early probe is taken out.
