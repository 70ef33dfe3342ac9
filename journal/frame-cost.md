# The cost of a frame

**The problem.** On 100 one-core machines an audit was 820 frames and 420 ms of CPU, most of it in the kernel and the network's tunnel, which charge by
the packet. Of the packets that links sent, 38% carried no data. Our benchmark of 12 large nodes showed none of this. So the headline is now
[`tools/audit-cost`](../bench/README.md#the-headline-the-cost-of-an-audit-on-40-nodes): 40 nodes that each believe they have one core, with two peers each.

All figures here are from those 40 nodes on 8 cores of a busy machine, with seed 1, 40 audits and 100 writes a second. The same build's CPU time varied by a quarter
from run to run, and its counts by about 1%. [The raw lines](results/one-machine/frame-cost.jsonl) have the runs behind the tables of CPU and of packets.

## Where the link thread's time went

A frame cost the link thread about 250 µs, engine included. [A tight loop](transport.md) had put the transport at 13 µs. The difference is the processor's caches: a node
that wakes 200 times a second runs all its code cold, so the cost follows the amount of code and the number of objects that a frame touches. Shares of the link thread,
by `perf`, in one profile of each:

| | with Netty's channels | with a plain loop |
|---|---|---|
| Netty's event loop, pipeline and buffers; or the JDK's selector and sockets | 15.0% | 5.2% |
| our own links | 5.3% | 7.9% |
| TLS: its Java side; BoringSSL | 2.4%; 5.7% | 0.9%; 5.6% |
| the relay's seals | 2.2% | 3.4% |
| the kernel: sending, which on loopback includes receiving; reading; sleeping | 7.7%; 1.1%; 7.0% | 8.6%; 1.5%; 8.8% |
| the engine and all else | 54% | 58% |

## A plain loop

`EventLoop` is a `Selector`, a queue of tasks and a heap of timers. `TlsSocket` drives a standard `SSLEngine` through four buffers that belong to the thread, so they
stay warm, and an idle link has none. A lone frame costs one `epoll_wait`, one `read` and one `write`. A job's next turn is the timeout of that wait, and not a timer that has to be cancelled.
Handshakes, the choice between crossed dials, quotas and the failure detector are as they were, and so are the bytes on the wire.

Because the wire is the same, three builds could run in one cluster at once, a third of the nodes each, and suffer the same noise. We ran that three times, so that every node
ran every build. Each cell is the geometric mean, over the three runs, of the CPU time against Netty with BoringSSL.

| seconds of load | what | **plain loop, BoringSSL** | plain loop, the JDK's TLS |
|---|---|---|---|
| before any | handshakes; the whole process | **0.79; 0.94** | 1.47; 1.15 |
| 0 to 30, overloaded | link thread; compilers; the whole process | **0.91; 0.98; 0.97** | 1.04; 0.97; 0.99 |
| 30 to 120 | the same | **0.91; 0.91; 0.92** | 0.91; 1.00; 0.95 |
| 120 to 160 | the same | **0.91; 1.02; 0.94** | 0.89; 1.03; 0.94 |

We keep the plain loop with BoringSSL. The JDK's TLS is as cheap for small frames once it has been compiled, but costs more at a start, and [in bulk](transport.md).
The gain is a tenth of the link thread, and 6 to 8% of a node. It includes a change to the seals: each key now has a `Cipher` of its own, since expanding the key again for each batch was 1.4% of the thread.

**The price.** The transport grew from 3,540 lines to 4,150, since we now own what Netty did. Java has no name for `TCP_RTO_MIN_US`, `TCP_CONGESTION` or `TCP_INFO`, so the jar's manifest
exports `sun.nio.ch` to us for a socket's descriptor. If a later Java refuses that, links work without those options, and the log says so. Netty still supplies BoringSSL's engine.

**A bug of our own loop.** After a damaged record, BoringSSL's engine gives an alert, and throws only at the next call. We sent the alert and made no next call, so the link stayed open and deaf until the other
end closed it. `TlsStreamTest` found that.

## Packets without data

Linux delays an acknowledgement, in the hope that a reply will carry it, only while it thinks that the connection is interactive. One wait in vain ends that belief, and
the next frame is then acknowledged at once. `TCP_QUICKACK = 0` restores the belief, until the next wait in vain. The wait is 16 ms with our [retransmission margin](packet-loss.md) of 20 ms.
It can be raised to 40 ms, or to a round trip if that is longer, by raising the margin; `TCP_DELACK_MAX_US` can only lower it.

We built the variants behind a switch (not kept), and changed it in a running cluster. Cells are packets without data, of all packets, for each audit.
The emulated network has packets of 1,500 bytes, and loopback of 64 kB.

| | loopback | 10 ms | 2 ms and 30 of jitter, 15 audits/s | 40 ms, jitter, 0.5% loss | p99 there, in two runs (ms) |
|---|---|---|---|---|---|
| the kernel's own choice | 76 of 353 | 123 of 527 | 170 of 575 | 165 of 620 | 964; 1,045 |
| ask after every write | 58 of 334 | 106 of 511 | | | |
| **ask when a read has had no reply for 24 ms** | **52 of 332** | **100 of 505** | **141 of 551** | **143 of 596** | **1,004; 993** |
| that, with a margin of 44 ms | see below | 100 of 502 | 126 of 536 | 132 of 586 | 1,010; 1,103 and 3 misses |

`DelayedAcks` is the third row. It saves 4 to 6% of the packets, makes a system call only after a wait in vain, and did not change the number of retransmissions. It has a cost that we could not weigh on one machine:
some acknowledgements that left at once now leave on a timer. At 10 ms, 23 fewer were sent for each audit, and 6 more of the rest came from the timer.

The longer margin saves up to 3% more, but adds 24 ms to each loss, so we left it. Its run on loopback came just after the switch, and had 19 retransmissions for each audit, probably from timeouts that had been worked out with the old margin.

**What is left is TCP's.** By our reading of the kernel, it acknowledges at once when it has more than one full packet, and on the read of a second small one. The last frame of any exchange is acknowledged
within 40 ms. No socket option changes those rules, so a bundle and its report are three packets unless another bundle soon follows. Further gains must come from fewer frames, and with packets of 1,500 bytes, from smaller ones: 250 writes made 400 packets of data.

## Looked at, and left

| | for each audit | |
|---|---|---|
| pings | 0.1, and 1 with loss | Nothing to gain. |
| replication | 5 writes to sockets, for 2.5 writes of facts | Two for each, which is the least. |
| records split over writes | none | A flush is one write of up to 64 kB to each link. |
| the standby's look every 40 ms | about 25 of 270 wake-ups, and 1% of the link thread | Without it, each turn must set a timer, which is a system call; and a longer period delays pongs. |
| `epoll` and `send` without the JDK's wrappers | at most 5% of the link thread | It would need a second kind of socket for other systems. |

## Wrong guesses

- We expected Netty to make needless system calls. With the plain loop there are as many for each frame, or more. What it cost was code and objects.
- We expected the transport to get shorter. Two thirds of it was never about Netty.
- We expected to remove most packets without data. We removed between an eighth and a third.
