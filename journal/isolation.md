# Keeping one token's attack from slowing another

## The problem

Beside one token's costly requests, another token should get no 429, and its p99 should stay within 300 ms of its own when alone. In 30 minutes of [the fuzzer](../docs/fuzzing.md#large-and-costly-requests),
33 of 18,000 audits were refused, and p99 rose from 29 to 752 ms. The collector paused the nodes for up to a fifth of the time, so we blamed it. We also suspected that `LinkDelay` took those pauses for congestion.

## How we found the causes

The fuzzer now writes `timeline.txt`, with each volley, audit and late reply. We set that beside each node's log of pauses, a profile, and temporary lines in the server that said how long
an audit's site had waited, in which lane of the `RunQueue`, and behind how many turns.

**Both guesses were mostly wrong.** Pauses were usually a tenth to a third of a slow audit's time. `LinkDelay` reported a queue between honest nodes for one moment in all the traced runs, when frames really were 0.2 s late,
and nothing was refused for it. The slow audits had waited in the `RunQueue`, nearly always in the first second or two of a volley.

| cause | what we saw | the mend |
|---|---|---|
| A token is heavy only after 400 ms of each worker's time. Until then its sites, being older, go first | An audit waited 1.1 s behind 1,337 turns | A site counts as younger by eight times the work that its token's open sites have had, up to a second. Three large sites make their token heavy at once |
| Attackers that share a worker each fall below the threshold now and then, and were then the oldest again | An audit that had worked for 25 ms waited 1.4 s in the large lane | A site that has been heavy loses its place |
| A lane repaid the time that its sites had taken, even after they had left it | A lone audit waited 209 ms for one attacker's turn to be repaid | The small lane owes at most 20 ms |
| A flood of sites was everyone's backlog until it was 900 long | Forecasts of 7 and 11 s, and three audits refused | A token that adds to a standing queue, of which it holds half, is heavy at once |
| Pauses came one after another, and were charged to whichever site was running | 740 ms of pauses in an audit of 850 ms | `CollectorPauses`: nobody is charged for a pause, and when pauses pass a fifth of the time, heavy askers, long parses and uploads back off |
| No token pays for frames that are malformed or lead to nothing, and they could take three quarters of a worker | 38 GB of frames allocated in two minutes | `FrameAllowance`: a tenth of a worker for each node |
| A site was held back whenever its link was congested, whoever had filled it | Audits of 0.4 to 0.7 s that had hardly queued | Only a site that has sent 128 KiB is held back |
| Each long answer had a part in every round of the event loop | An audit took 22 ms in the engine, and 507 ms in all | `BulkQueue`: one part at a time, by the [usual rule](fairness.md#the-rule) |
| Beside two busy tokens of its own member, a modest one was heavy | It would have backed off with them | It may leave out three busy tokens |

## The options

Each line is one run of `tools/abuse --alone 5 --seconds 80` or `90` on seed 1, with the tracing on. Each node had two cores, and all the clients shared two more. Alone, p99 was 30 to 40 ms.
The attackers do not wait for the clock, so two runs of one seed differ, and so few audits rank only what differs by much.

| | p99, ms | audits over 330 ms | refused | the busiest node's time in pauses |
|---|---|---|---|---|
| As it was | 803 | not counted | 3 | 17% |
| G1 with `-Xms512m -XX:MaxGCPauseMillis=30 -XX:-ClassUnloadingWithConcurrentMark` | 919 | 49 of 800 | 3 | 13% |
| The parallel collector | 568 | 30 of 800 | 0 | 17% |
| ZGC | 1,584 | 68 of 800 | 0 | 10% |
| Backing off after pauses, and `BulkQueue`, with the `RunQueue` as it was; two runs | 996, 818 | 52, 48 of 900 | 0 | 16%, 15% |
| With `FrameAllowance`, a cap on lanes' debts, and a setback for each site that the token has queued | 674 | 37 of 900 | 0 | 16% |
| In place of that setback: heavy after 60 ms of the last 200, with four sites open ("Try calling a token heavy by its last 200 ms of work") | 564 | 26 of 900 | 0 | 13% |
| In place of that: heavy while it has three large sites, or 64 new ones | 572 | 29 of 900 | 0 | 14% |
| **Those charged in advance, a setback by the token's work, and a lost place** | 291 | 8 of 900 | 0 | 19% |

The rules that judged a token only by its present state failed alike: the attackers went in and out of the heavy lane, and each time came back at the front.

**The collector was left alone.** The parallel one did best, but its pauses grow with the heap, and a pause of a quarter of a second can cost a failover. ZGC's threads took the two cores.

## Verdicts that came late

**A request that waits in its socket.** A node that has just started, or is very busy, may read a request a second after it came, and it counted the deadline from then.
It now asks the kernel how long ago the socket's last bytes arrived (`TCP_INFO`), and counts from that. Only Linux says.

**A verdict behind unsent rows.** The engine's verdict was in time, but an attacker's answer of 569 MB then took seconds to send. Now, 0.7 s after the deadline, the rows that are left are dropped, and the verdict
is incomplete and says so. A complete answer is excused the time for which its own client kept the node waiting, so a slow reader still gets all of it.

## What we got wrong

- We thought that a shorter quantum for Netty's tasks had made it needless to schedule each part of a long answer. But Netty looks at its clock only after every 64 tasks, so 64 parts would run between two looks at the sockets.
  The scheduling moved to `BulkQueue`, where one turn serves all answers.
- We also put the setting up of plain connections in that queue. It did not help against a flood of them, and a client that sent its request and closed its side at once lost the request, which a test caught.
