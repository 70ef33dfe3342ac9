# Replication: two copies whose disks may go back in time

## The problem

A write must be durable on two machines, either of which may then answer alone. That much is primary and backup, and needs
no election. What makes it ours rather than a library's is the failure model: a node may come back with an **old or empty
disk** and not know it. Raft and its kin assume that never happens.

Queries add a demand. A version number names a snapshot, for failover in mid-query and for `as_of`, so **a version that any
reader has seen must never get other content**, even if its write was never acknowledged.

Two copies can't survive everything. The model is: one disk may be lost or rolled back, any number of times and to any earlier
state, but not the other until the first is serving again.

## The protocol

`Message` draws the conversation. A copy that starts answers nothing until a *meeting* has matched both logs and both have
saved a new *epoch*. After that no write is acknowledged without it, so it stays right however long it is alone. Any doubt
(a lost frame, a gap, a malformed message) ends the meeting and fails the writes under way. There is no resending: the next
meeting compares logs, and that one path of recovery runs all the time, at every start.

### Which log wins

This section and the next describe the first protocol. Its ranking lost acknowledged writes after both disks had been lost, and [has been replaced](two-histories.md).

We began with Raft's rule: the higher (last entry's epoch, version). It is wrong here, and so were the two obvious repairs.
Each was found by reasoning, and later confirmed by planting it in the simulation.

1. **Rank by the last entry's epoch.** The primary logs `a` as version 11 in epoch 1 and dies before sending it; call that
   disk A. Rolled back, it logs `b` as version 11 in epoch 2 and dies again: disk B. It returns on A, the replica adopts `a`,
   and an auditor reads it. It returns on B, which outranks, and version 11 changes. This is figure 8 of the Raft paper.
   Raft's cure is an empty entry in each term, but our versions count the owner's writes. So we rank by the last epoch that
   a copy *opened*, as Zab does.
2. **Show an adopted entry as soon as it is on both disks.** Until the new epoch is saved on both, an old disk can still
   outrank it. So a meeting shows nothing new until it is open.
3. **Take the next epoch as the highest plus one.** If the only disk that had saved it is rolled back, the number is used
   twice, for different logs. So the replica durably *promises* the epoch in its first reply, before the primary opens it.

The rule that shipped: if one log extends the other, keep the longer; in a true fork, a serving copy wins, and otherwise
the higher (opened epoch, version). Forks need a rolled-back disk, so they are rare, and the loser simply takes a
checkpoint. The store never has to undo an entry.

### Two things that the design had missed

- **A refusal reveals a version too.** A client resends with `if_version`, gets 409, and concludes that its first attempt was
  saved. If that attempt is only on the primary's disk, it may yet vanish. So refusals wait in line with acknowledgements.
- **Two empty disks look like a new peer.** If both nodes are started on the wrong folder, take a write, and one then gets its
  real disk back, "the serving copy wins" would erase the real data. Epochs carry random bits, so the copies notice unrelated
  histories and refuse to pair. It is a guard, not a proof: it relies on the real history having had more meetings.

### Shape

The state machine calls its store directly and blocks on the sync, in place of emitting disk actions and awaiting their
completions. That removes every "sync under way" state; the simulation loses nothing, since it crashes the process inside
the call. Writes that arrive during one sync share the next. Copies are mailboxes on a pool of 16 threads: a node with 170
copies had 61 threads in all. Queries never enter a mailbox; they read one volatile status.

We did not build the variant that sends to the replica before the primary's own sync. It would save one sync of latency, but the
replica could no longer show a version on syncing it, and "visible at both copies once acknowledged" would cost another round trip.

## Does the simulation catch bugs?

`SimulationTest` runs the shipping `Replicator` (6b73bf3). We planted 17 bugs, one at a time, with 20,000 seeds for each.

| planted bug | first failing seed: storm | episodes |
|---|---|---|
| acknowledge before the replica confirms | 0 | |
| serve at start-up, without a meeting | 0 | |
| `Latest`, or `AsOf`, reads an unconfirmed version (two bugs) | 0, 0 | |
| `Served` waits for a confirmation that was lost | 0 | |
| send or acknowledge before queries can see the version | 0 | |
| the primary's log always wins | 0 | |
| a checkpoint is never closed | 0 | |
| a conflict is told at once | 2 | |
| no check for a gap between frames | 18 | |
| the longer log wins a fork | 187 | |
| logs are compared by version alone | 567 | |
| rank by the last entry's epoch (1 above) | **missed** | 21 |
| show adopted entries before the epoch opens (2) | **missed** | 664 |
| the promise is not saved (3) | **missed** | 5,303 |
| frames of an earlier meeting are accepted | missed | missed |
| a replica without a meeting does not probe | missed | missed |

Our wrong guess was that a random storm of faults would reach the deep cases. It missed exactly the three that we had worried
about, since each takes three or more rollbacks aimed between particular messages. *Episodes* (ee222ee) search that space: restart
on a recent old disk, run a few messages in lockstep, repeat. The last two bugs are each masked by a second defence, and have
scripted tests in `MeetingTest`. The first storm was also too fierce: under four acknowledged writes a seed, which tripped
the test's own check that it does some work. A second, thinner storm now follows it, for 18 a seed.

That change was checked by someone who had not made it. The first storm draws the same numbers as before, and every safety check still runs
after each step. But it was **weaker** in one way: recovery was now demanded only after the thinner storm, whose crashes could free a pair that the full
storm had wedged. Each seed now also runs the full storm followed directly by the calm (77e04a8), and passes. The floor of five writes a seed guards
the test and not a promise; it is met with the thinner storm's help.

The shipping code passed 102,000 seeds of both searches. `mvn verify` runs 2,000 and `-Pfull` 50,000 more; `-Dseed=N` replays one.

## Group commit and pipelining

`tools/test-java org.peerlog.peer.copy.WriteBenchmark DIR` (72121c4): two real stores in one process, facts a second, the median of
three rounds and their range. The machine had twice as much work as cores and grew calmer, so compare within a column, loosely. One
writer has nothing to group or pipeline, and its spread (90 to 467 a second) shows the noise.

| | 64 writers, one fact each | chunks of 40,000 integers, four under way |
|---|---|---|
| one write at a time | 207 (186 to 246) | 0.9 million (0.2 to 1.3) |
| group commit | 5,586 (3,377 to 12,151) | 1.3 million (0.6 to 1.4) |
| pipelining | 1,044 (556 to 1,279) | 2.0 million (1.0 to 2.9) |
| both, as shipped | 10,711 (6,301 to 24,744) | 1.8 million (1.2 to 3.0) |

Small writes need grouping and loads need pipelining, so we keep both.

A lone write is dear. Spread over 30 peers, at about 1,450 a second, each cost 1.2 ms of CPU over both nodes once warm: two thirds
on the replication threads, half of that in the kernel. Each copy had its own log, so different peers' writes shared no sync.
[Small writes](small-writes.md) tells how they came to, and why they no longer do.

At 200 a second on fresh nodes, a write cost 5.0, 4.3 and 2.4 ms in successive quarter-minutes: a rarely used path stays uncompiled
for long. We guessed that taking the 16 threads in turn kept their caches cold, and tried a pool that wakes the last one used (a3f062a).
Run side by side, it cost 5.3, 4.3 and 2.4 ms, and was removed.

## Faults, with real processes

Two nodes with 170 copies each, at cbb4f47, on a machine with more work than cores. One run, by hand.

| fault | outcome |
|---|---|
| the replica's node is paused | the write under way gets 503 after 1.2 s, later ones in 7 ms; all in step 1.2 s after it resumes |
| it is killed | 503 in 25 ms; all in step 5.7 s after it is started |
| the primary's node is wiped | all in step 6.6 s after it is started |
| the replica's log can't grow (`ulimit -f`) | 503 with the reason; that copy stops, and the primary goes on answering |

## One peer of 50 million facts

`tools/measure-large-peer SCRATCH` loads `bom(assembly, part, supplier)` as CSV through HTTP, with an extra index on `part`, whose
values come in no order. Each node has a heap of 1 GiB; both share one disk and loopback, so no network is measured. Every lookup is
checked. These are all three runs, on a 32-core machine that was busy with other work; in the last two, both nodes shared four cores at low priority.

| | cbb4f47 | 2245cad | b8a768c | goal |
|---|---|---|---|---|
| the machine's load average | about 45 | 57 | 31 | |
| load, facts a second | 179,000 | 138,000 | **335,000** | 200,000 |
| CPU seconds, primary and replica | | 275, 259 | 253, 238 | |
| peak resident MiB while loading | 1,722, 1,736 | 1,722, 1,778 | 1,749, 1,922 | |
| disk bytes a fact, for one copy | 34 | 34 | 36 | 80 |
| restart until serving | | 5.0 s | 4.5 s | |
| 2,000 lookups from a cold page cache, p50 and p99 | | 3.6, 9.9 ms | 3.1, 14.7 ms | |
| peak resident MiB while serving them | | 380 | 357 | 2,048 |
| rebuild the replica from empty, with the process's start | | 11 s | 13 s | |
| its peak resident MiB; the source's | | 526; 903 | 538; 1,029 | 4,096 |
| rebuild the primary | | 11 s | 14 s | |
| backup; restore | | 11 s; 5 s | 12 s; 6 s | |

[Later runs](storage-layout.md#loading-again-rewrite-each-fact-once) loaded 300,000 a second. In these, the goal was met only in the run that had its cores mostly to itself. The CPU time hardly moved, at about 5 µs a fact at each copy.
Stack samples put nearly all of the replication thread's time in the store's `append`, so the protocol is not the limit; the
next step would be to build one batch while RocksDB writes the last. The first run's later steps are left out, because the jar was rebuilt
under it. Lookups are single-step queries, not whole audits, and 2,000 of them don't fill the caches.

A rebuild was over ten times faster than a load because it copied files and applied nothing. It now [sends records](bugs/B143-forged-checkpoint-kills-node.md), and is about four times faster. That is why the log may be as small as 64 MiB.
The price is that the peer takes no writes meanwhile, and an interrupted checkpoint starts over: 1.7 GB is a quarter of a minute on a
gigabit network, but over two minutes at 100 Mbit/s.
