# A lost packet should cost a round trip

**The problem.** On 100 machines at 40 ms round trips, 0.5% loss made audits several times slower. An audit is a chain of up to 64 hops,
and each hop is usually one small packet on a link that is otherwise quiet. TCP notices a loss quickly only when a later packet arrives. A
lone packet has to wait for the retransmission timer, which on Linux is a round trip plus at least 200 ms.

## The network for these trials

Our kernel has no `netem`, and a relay of TCP streams can't drop packets, so the benchmark [has its own](../bench/README.md#delay-and-loss-on-one-machine):
one network namespace, in which routing rules send the packets of the link ports through a TUN device and a small Java process. We first meant to
give each node a namespace and an address. Choosing packets by port is less code, and leaves the cluster's folder as it is, so old versions run in it too.

## Lone packets

`LossTrial` (commit 8672c47; removed since, with its QUIC library) opens 300 TLS connections, and sends 300 bytes on each twice a second, at
random times, for 30 s: 18,000 messages, of which about 90 are lost. The network has 40 ms round trips, 10 ms of jitter, and 0.5% loss each way, on
Linux 7.3. A message that is not lost takes 23 ms. The 99.75th percentile is therefore the typical lost one. Each row is one run, and five ran at once
on a busy machine, so the CPU figures (both ends, acknowledgements included) are rough: the first two rows do the same work.

| remedy | p99.75, ms | p99.9 | worst | packets a message | CPU µs a message |
|---|---|---|---|---|---|
| none, CUBIC | 274 | 279 | 534 | 2.01 | 120 |
| none, BBR | 275 | 281 | 537 | 2.01 | 109 |
| `TCP_THIN_LINEAR_TIMEOUTS` | 273 | 279 | 535 | 2.01 | 129 |
| **`TCP_RTO_MIN_US` of 20 ms** | **96** | 102 | 215 | **2.02** | 111 |
| the same, at the sender only | 96 | 102 | 170 | 2.02 | 135 |
| the same, as `rto_min` on the route, which old kernels have | 96 | 113 | 175 | 2.01 | 166 |
| `TCP_RTO_MIN_US` of 8 ms, the least that this kernel takes | 84 | 96 | 161 | 2.01 | 153 |
| an empty record right after each message, so that its arrival reveals the loss | 88 | 92 | 96 | 4.01 | 129 |
| an empty record after 50 ms, if the kernel still waits for an acknowledgement | 116 | 119 | 366 | 2.32 | 203 |
| QUIC (Netty and quiche), acknowledging within 1 ms | 79 | 91 | 183 | 2.06 | 232 |
| every message twice, on two connections | 25 | 25 | 52 | 4.02 | 194 |

**We keep the 20 ms timer.** A loss then costs 73 ms, or 1.6 round trips, where it cost 250, for one line of code and no more packets. The 8 ms timer
is refused by kernels whose clock ticks 100 times a second, and makes busy links acknowledge more often. QUIC gains another 17 ms on one hop in 200, for
about twice the CPU on every hop. Sending twice hides loss entirely, but the number of packets is what limits a hub, and it doubles them. The same goes for
the trailing record. Its merit is that it works on any kernel, but there an operator can set the route's timer instead, at no cost.

## Bursts after a quiet spell

CUBIC, the usual default, forgets its window when a link has been quiet for a timer's length, and starts again from ten packets. It also takes
every random loss for congestion. These runs have the 20 ms timer, and send 100 kB on each of 60 links every 2 s on average.

| | no loss or jitter: p50, ms | p99 | with both: p50 | p99 |
|---|---|---|---|---|
| CUBIC | 102 | 143 | 218 | 626 |
| CUBIC, with `tcp_slow_start_after_idle` off, which a process can't ask for | 21 | 63 | 124 | 472 |
| QUIC | not run | | 75 | 263 |
| **BBR** | 41 | 51 | **73** | **132** |

So links ask for BBR. It is not better everywhere: it spreads a burst over time, and 8 kB took 29 ms (p99 126) against CUBIC's 25 (p99 94). A link's very first
burst still starts from ten packets.

## The first dial

A dial takes over three round trips, so every node dials all others when it starts, and no audit should have to. That round ran two dials at a time,
which is slow when they mostly wait for the network. One node took 9.5 s to reach 100 others at 40 ms with loss. With eight at a time it takes 3.0 s.

## Loss must not look like failure

A node is suspected when a ping has had no answer for 250 ms and two round trips. The round trip was the shortest pong so far. That is zero for a link's
first ping, and stays too short after a route has grown longer. With the default timer, a ping with one loss takes 200 ms and two round trips, so on such links
any loss was a suspicion. Now the kernel's own estimate counts too, if it is larger. A paused process can't inflate it, since its kernel still acknowledges.
By this arithmetic it takes two losses in a row to be suspected with the default timer, and three with ours.

## On real machines

20 machines with one core each ran both versions, with 100 peers and 4 million facts, and we measured them alternately: 20 audits and 100 writes a second, for 40 s a run,
with the same audits in each pair. "Before" is 8672c47 with CUBIC, the usual default, though these machines come with BBR; "after" is 2dc3e21. The machines' network is a tunnel, and it added the delay and loss.

| 40 ms round trips, 10 ms of jitter | before: p50, ms | p99 | after: p50 | p99 |
|---|---|---|---|---|
| 0.5% loss, first pair ("after" ran in the first 40 s of the delay, and "before" in the next) | 631 | 2,815 | 610 | 2,971 |
| 0.5% loss, second pair | 677 | 3,080 | 562 | 2,306 |
| 0.5% loss, third pair | 686 | 2,864 | 569 | 2,331 |
| no loss, the second pair's audits | 469 | 2,191 | 465 | 2,068 |

So loss now adds about 100 ms to the median and 240 to p99, where it added 210 and 890. What remains is the length of the chains. No audit was refused or wrong.
Before, one healthy node was suspected; after, none was. The price was 4% more packets, nearly all of them acknowledgements, and needless retransmissions rose from
0.05% of the data packets to 0.14%.

**Not explained:** in one more run the delay and loss began in the middle, and 10 to 20 s later p99 was 7 s. We suspected that BBR kept its estimate of the old route, but neither
`LossTrial` nor an 8-node cluster on one machine showed that: there, p99 after the change was 1.5 to 1.7 s with BBR and 2.1 to 4.1 s with CUBIC. The admission control of that day is
[known](full-size.md) to take a longer route for load, and is the likelier cause.

## Wrong guesses

- The options for "thin streams" sound made for this. They only stop the timer from doubling, and do nothing for the first loss.
- We expected that a sender with a short timer would retransmit needlessly to a receiver that delays its acknowledgements. On the trial's quiet, one-way links it did not. On the real machines both ends had the option.
