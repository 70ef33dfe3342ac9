# Keeping one token's attack from slowing another

## The problem

Beside one token's costly requests, another token should get no 429, and its p99 should stay within 300 ms of its own when alone. In 30 minutes of [the fuzzer](results/fuzzing.md#large-and-costly-requests),
33 of 18,000 audits were refused, and p99 rose from 29 to 752 ms. The collector paused the nodes for up to a fifth of the time, so we blamed it. We also suspected that `LinkDelay` took those pauses for congestion.

## How we found the causes

The fuzzer now writes `timeline.txt`, with each volley, audit and late reply. We set that beside each node's log of pauses, a profile, and temporary lines in the server that said how long
an audit's site had waited, in which lane of the `RunQueue`, and behind how many turns.

**Both guesses were mostly wrong.** Pauses were usually a tenth to a third of a slow audit's time. `LinkDelay` reported a queue between honest nodes for one moment in all the traced runs, when frames really were 0.2 s late,
and nothing was refused for it. The slow audits had waited in the `RunQueue`, nearly always in the first second or two of a volley.

| cause | what we saw | the mend |
|---|---|---|
| A token is heavy only after 400 ms of each worker's time. Until then its sites, being older, go first | An audit waited 1.1 s behind 1,337 turns | A site counts as younger by eight times the work that its token's open sites have had, up to half a second |
| Attackers that share a worker each fall below the threshold now and then, and were then the oldest again | An audit that had worked for 25 ms waited 1.4 s in the large lane | A site that has been heavy loses its place |
| A lane repaid the time that its sites had taken, even after they had left it | A lone audit waited 209 ms for one attacker's turn to be repaid | The small lane owes at most 20 ms |
| A flood of sites was everyone's backlog until it was 900 long | Forecasts of 7 and 11 s, and three audits refused | A token that adds to a standing queue, of which it holds half, is heavy at once |
| Pauses came one after another, and were charged to whichever site was running | 740 ms of pauses in an audit of 850 ms | `WorkClock`: nobody is charged for a pause. A small heap gets the parallel collector |
| No token pays for frames that are malformed or lead to nothing, and they could take three quarters of a worker | 38 GB of frames allocated in two minutes | `FrameIntake`: beyond a fifth of a worker, a node's frames get only spare time |
| A site was held back whenever its link was congested, whoever had filled it | Audits of 0.4 to 0.7 s that had hardly queued | Only a site that has sent 128 KiB is held back |
| Each long answer had a part in every round of the event loop | An audit took 22 ms in the engine, and 507 ms in all | `BulkQueue`: one part at a time, by the [usual rule](fairness.md#the-rule) |
| Beside two busy tokens of its own member, a modest one was heavy | It waited in the heavy lane with them | It may leave out three busy tokens |

## The first options

Each line is one run of `tools/abuse --alone 5 --seconds 80` or `90` on seed 1, with the tracing on. Each node had two cores, and all the clients shared two more. Alone, p99 was 30 to 40 ms.
The attackers do not wait for the clock, so two runs of one seed differ, and so few audits rank only what differs by much.

| | p99, ms | audits over 330 ms | refused | the busiest node's time in pauses |
|---|---|---|---|---|
| As it was | 803 | not counted | 3 | 17% |
| G1 with `-Xms512m -XX:MaxGCPauseMillis=30 -XX:-ClassUnloadingWithConcurrentMark` | 919 | 49 of 800 | 3 | 13% |
| The parallel collector | 568 | 30 of 800 | 0 | 17% |
| ZGC | 1,584 | 68 of 800 | 0 | 10% |
| Backing off after pauses, and `BulkQueue`, with the `RunQueue` as it was; two runs | 996, 818 | 52, 48 of 900 | 0 | 16%, 15% |
| With a tenth of a worker for each node's frames, a cap on lanes' debts, and a setback for each site that the token has queued | 674 | 37 of 900 | 0 | 16% |
| In place of that setback: heavy after 60 ms of the last 200, with four sites open ("Try calling a token heavy by its last 200 ms of work") | 564 | 26 of 900 | 0 | 13% |
| In place of that: heavy while it has three large sites, or 64 new ones | 572 | 29 of 900 | 0 | 14% |
| **Those charged in advance, a setback by the token's work, and a lost place** | 291 | 8 of 900 | 0 | 19% |

The rules that judged a token only by its present state failed alike: the attackers went in and out of the heavy lane, and each time came back at the front.

## A second look, with delegation

That last figure was one lucky run, and then busy copies began to [pass queries to their partners](sharing-an-origin.md). Each line here is one run of `tools/abuse --alone 5` for 100 to 150 s, with the same cores and tracing.

| | seed | p99, ms | audits over 330 ms | refused |
|---|---|---|---|---|
| The last line above, with delegation (not traced) | 2 | 1,033 | 45 of 1,500 | 2 |
| With no limit on a node's frames | 2 | 286 | 9 of 1,100 | 24 |
| And forwarded rows wait for their query's turn | 2 | 441 | 24 of 1,500 | 0 |
| That, with the parallel collector | 2 | 245 | 7 of 1,500 | 0 |
| G1 again, and a fifth of a worker for each node's frames | 2 | 370 | 23 of 1,500 | 0 |
| That, with the parallel collector, no backing off, and pauses charged to whoever ran | 2 | 286 | 6 of 1,500 | 0 |
| **As it is now:** pauses are not charged, and the setback is half a second | 5 | 339 | 11 of 1,000 | 0 |

**Forwarded rows caused the refusals.** An attacker's queries went to the partner, which sent back rows faster than the first copy could take them in. They lay in front of that node's other frames for up to 4 s.
`LinkDelay` rightly saw a queue, and the origin refused everyone. Nobody was charged for those rows either. They now wait in the `RunQueue`, in their query's memory and at their token's cost.

**A fixed tenth of a worker for each node was wrong** ("Give each node's frames a tenth of a worker…"). It held frames back even on an idle worker, and an honest partner can need more. Many audits took just over a second, which is how long a copy waits for a silent partner.
The limit now binds only while a light query waits. We can't show a gain from it in these runs, and keep it because a flood of frames could otherwise take three quarters of a worker.

**G1 stalls when a small heap fills.** With two cores its marking falls behind. It then ran up to eight young collections of 70 to 150 ms that freed almost nothing, and at last a full one, which took 120 ms and freed three quarters of the heap.
The parallel collector goes straight to the full one. But its pauses grow with the heap, and a pause of a quarter of a second can cost a failover. So the launcher chooses it only if `-Xmx` is under 1000m. ZGC's threads took the two cores.
The fuzzer's nodes have such a heap, and **we have not run it on larger heaps with G1.**

**Backing off after pauses was removed** ("Stop backing off after the collector's pauses…"). Heavy askers, long parses and uploads had waited whenever pauses passed a fifth of the time. That left a worker idle, touched six classes, and gained no more than two runs differ by.

**The setback costs something in an honest overload,** since it lets small audits pass large ones that are then late. In the simulation of an overloaded one-core origin, on fifteen seeds:

| the longest setback | seeds with a miss | the most missed, of about 300 admitted |
|---|---|---|
| none | 1 | 1 |
| **half a second** | 2 | 2 |
| a second | 5 | 25 |

Calling a token with three large sites heavy at once made honest tokens heavy there, with up to 8 missed, so it was removed. No site adds more than 40 ms of work to its token's setback, since one large audit is ordinary use.

## Thirty minutes: still missed

On seed 7301, which had never been run, **10 of 18,000 audits were refused, and p99 was 566 ms, against 26 ms alone.** The short runs had flattered it. For the last 19 minutes we read each node's time in pauses once a second.

| the worst node's time in pauses, in the second that an audit ended or the next | audits | those over 330 ms |
|---|---|---|
| under 20% | 2,622 | 2 |
| 20% to 40% | 5,043 | 64 |
| over 40% | 3,935 | 187 |

So with the queues mended, what is left is the collector, which was our first guess. Attackers keep the old generation nearly full, and a node then makes three to six full collections a second.
We did not trace the refusals. Five fell during a hostile member's flood of sites.

**Backing off did not mend it.** We put it back ("Back off after the collector's pauses again…", which only reverts 0185527 and was never merged) and ran 30 minutes on seed 7302: **13 were refused, and p99 was 898 ms, against 23 ms alone.**
564 audits took over 330 ms, where 445 had before. The seeds and the surrounding code differ, so this does not show that it harms, but it stays out.
We have not tried a larger old generation, or a smaller share of the heap for requests.

## Verdicts that came late

**A request that waits in its socket.** A node that has just started, or is very busy, may read a request a second after it came, and it counted the deadline from then.
It now asks the kernel how long ago the socket's last bytes arrived (`TCP_INFO`), and counts from that. Only Linux says.

A node also sends itself one request and parses one query before it listens, so that its first client does not wait for classes to load.

**A verdict behind unsent rows.** The engine's verdict was in time, but an attacker's answer of 569 MB then took seconds to send. Now, 0.7 s after the deadline, the rows that are left are dropped, and the verdict
is incomplete and says so. A complete answer is excused the time for which its own client kept the node waiting, so a slow reader still gets all of it.

Two runs of `tools/faults loops --crowd 600 --faults 10`, on new seeds, then kept `VERDICT_TIME`. The latest reply came 0.35 s after its deadline on [seed 93001](results/faults/loops-crowd-93001.txt), of 152,971,
and 0.28 s after it on [seed 93002](results/faults/loops-crowd-93002.txt), of 147,513. The timer in `AnswerStream` stays, since a worker may be in a long turn at the deadline.
**One gap is left.** In the fuzzer, 31 queries with an old `as_of` were answered 3.2 s late. The likely cause is that `QueryChecker` parses an old version's program in one turn, which no deadline ends.
On seed 7302, one 429 came 3.9 s late and one 400 came 1.3 s late. We did not trace those.

## What we got wrong

- We thought that a shorter quantum for Netty's tasks had made it needless to schedule each part of a long answer. But Netty looks at its clock only after every 64 tasks, so 64 parts would run between two looks at the sockets.
  The scheduling moved to `BulkQueue`, where one turn serves all answers. The shorter quantum has since gone, because it [made replies late](bugs/B107-late-replies-after-a-restart.md).
- We also put the setting up of plain connections in that queue. It did not help against a flood of them, and a client that sent its request and closed its side at once lost the request, which a test caught.
- The request that a node sends itself was at first a query, which was refused for want of a token and counted in the metrics. A test that counts refusals caught that.
- The clock that leaves out pauses could go back by a few milliseconds, and a site's negative work then threw an exception. The fuzzer found it in the node's log.
