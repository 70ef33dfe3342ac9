# Failure detection

**The problem.** A paused or silently cut node must be noticed in about a second, or the 3 s target after a failure is lost. But each
false alarm restarts every query that used the node, which adds load, which causes more false alarms.

## Who pings

| option | at rest, 400 nodes | |
|---|---|---|
| heartbeats on every link, 4 a second | 1,600 frames a second from each node: at 13 µs, 2% of a core, for ever | |
| gossip (SWIM) | constant | takes several rounds, and judges a node where we need to know whether *our frames on this link* arrived |
| φ-accrual | as heartbeats | needs a steady stream of samples |
| **ping only when a user of the link asks** | nothing | the engine must ask when it is kept waiting |

Only the last was built. A killed process needs none of this: its kernel closes the connection.

At first the engine asked only when a whole query had stood still for 250 ms. But a wide audit's other branches go on long after one node has stopped. Now it asks about any node that has owed a report for 100 to 200 ms.
In the simulation, that cut the slowest tenth of suspicions from about 1.1 s to 0.5 s, and under loss it makes about one audit in a hundred start over. [The figures](failover.md#probing-before-the-query-stalls) are with failover.

## Not taking a busy node for dead

| what could look like death | what we do |
|---|---|
| its workers are busy | Pings are answered between their turns, or by a [standby thread](worker-threads.md#a-busy-node-must-still-answer-pings) during a long one. |
| it owes hundreds of handshakes | Those run on another thread, and get five times the patience. A TCP connect gets no more than a ping, since the kernel answers it. |
| its pong is behind its backlog | Any byte from it counts, even part of a TLS record. |
| our ping is behind our backlog | The reader says `READING` every 250 ms while a one-way stream lasts. Our own progress in writing would not do: kernel buffers hide megabytes. |
| we were paused ourselves | Time is counted by a clock that cannot run more than 100 ms past this thread's last tick. |

A pause of the *other* JVM cannot be told from SIGSTOP. So silence now [only moves queries at first](failover.md#suspicion), and closes the link after 3 s.
The times in this note are from when there was one limit, of 1 s.

## Two traps

- "Skip the ping if bytes came just now" forgets a lone probe that is made just after a cut, and bytes coming in do not prove that ours
  went out. So recent bytes only delay the ping: by 140 ms of quiet, or a second at most. Only a pong ends a probe.
- A frame that is sent to a node already reported lost might be dropped with nobody told. So it waits for the next redial, and
  if that fails, `lost` is said again.

## Figures

```
tools/test-java org.peerlog.peer.mesh.DetectionTrial NEW_FOLDER 400 CORE
```

One node is a cold JVM on one core. 399 others, in one JVM, each probe it ten times a second. The machine had 32 cores and a load
average of about 60 from other work, that core included, so these are pessimistic. Three rounds, on the code of 63e4f78.

| event | the first node knows after | the last of 399 |
|---|---|---|
| SIGKILL | 55–96 ms | 90–196 ms |
| SIGSTOP | 1.04–1.05 s | 1.16–1.20 s |
| SIGCONT, until restored | 0.35–0.38 s | 2.0–2.8 s |
| a restart, from listening until restored | 0.24–0.31 s | **8.5–8.9 s** |

There were no false alarms: 2,394 losses, which is exactly six for each watcher. That includes the storms of handshakes, and ten seconds
in which 16 spinning threads shared the subject's core.

**A miss:** the aim was to be restored within a second of a return. That holds for the first links, but one cold core cannot do 399
handshakes in a second. Meanwhile those that wait use the peer's other copy.

Later, [on 400 machines](full-size.md#400-machines-first-try-collapse), silence at rest let the network forget paths. Quiet links now use TCP keepalive.
