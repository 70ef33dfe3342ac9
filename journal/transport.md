# Transport

**The problem.** An audit sends thousands of frames of 50 to 2,000 bytes among up to 400 nodes, most of them alone. The first
trial, made before this code, put a lone flush at 35 µs of CPU, against about 4 µs for a fact. So the transport is judged by the CPU
for a lone frame, and by what a full mesh costs to set up and to keep.

Links have since left Netty's channels for [a plain loop](frame-cost.md). What is said here of epoll, NIO and Netty describes the time before.

## Sockets and TLS

```
taskset -c N tools/test-java org.peerlog.datalog.transport.netty.MeshBenchmark nio|epoll|io_uring JDK|OPENSSL     # b06fb79
```

17 nodes in one JVM on one core, with SerialGC. The figures are the process's CPU for one frame, **at both ends together**, with the kernel's
loopback and the wake-ups between worker and I/O threads. Median of three runs (range), on a machine that was busy with other work.

| | lone, 200 B (µs) | lone, 2 kB | 16 links in a flush | 32 frames to a link | 64 kB | cold handshake (ms) |
|---|---|---|---|---|---|---|
| NIO, JDK | 17.0 (16.1–46.4) | 18.4 | 13.4 | 1.15 | 278 | 49 |
| NIO, BoringSSL | 16.1 (12.5–17.0) | 17.8 | 12.0 | 0.98 | 84 | 19 |
| epoll, JDK | 14.2 (13.5–14.5) | 17.9 | 14.6 | 1.11 | 296 | 37 |
| **epoll, BoringSSL** | **12.7** (11.1–14.6) | **14.5** | 12.6 | 0.99 | **81** | 26 |

We keep epoll and BoringSSL where they load (Linux on x86-64), and otherwise NIO and the JDK's TLS. The two talk to each other, and
`links.native = false` chooses the second.

- **A wrong guess:** that TLS would decide the cost of a lone frame. The worst of the four costs only a third more than the
  best. BoringSSL earns its place with bulk (3.5 times) and with handshakes (about half).
- **What does decide it** is the number of writes: 13 µs alone, 1 µs in company. Flushing 16 links together saves nothing. So
  further gains must come from the engine sending fewer and fuller frames.
- **io_uring** never got a link up, as committed: it hangs where a connection moves from the lobby's thread to its link's. With both
  on one thread (a three-line patch, not kept), a lone frame cost 14.0 µs (13.4–15.2) against epoll's 14.4 (11.6–15.2) in the same
  runs. No gain, so we did not pursue it.

## The path of a frame

`send` appends to the link's outbox. `flush` costs at most one task for each I/O thread, whatever the number of links, and none if
one is pending. That task copies a link's frames into one buffer, which becomes one TLS record and one write. The outbox is
drained only while the socket takes more, so a backlog stays where it is counted and bounded. On the way in, bytes are copied once,
into the array that the listener gets.

Netty 4.2 lets tasks run for up to a second before it looks at its sockets. That is the failure detector's whole patience, so we set 2 ms.

## One connection for each pair

| option | for | against |
|---|---|---|
| one in each direction | no race | twice the handshakes and sockets; replies cannot carry the TCP acks |
| only the lower number dials | no race | the higher cannot start a link when it needs one |
| **both dial, the lower number chooses** | one connection, whoever needs it first | a race to get right |

This was decided by argument; only the third was built. No frame is written before the chooser has said `ACCEPT`, so a crossed dial
loses nothing. The hard case is a second connection that arrives when there is one already: is it the loser of a crossing, or a
sign that the other end has lost the first? Guessing wrong gives either a false `lost` or a dead link. The `OFFER` therefore carries
the sender's incarnation and its count of losses. `DeliveryTest` has 8 nodes all dial at once, and `ChurnTest` has both ends break
the link again and again (`-Drounds=300` passed).

## Handshakes

A cold JVM needs tens of milliseconds of CPU for each, so 399 at once take seconds. They run on a thread of their own, the lobby,
so that established links go on answering pings. Strangers' bytes stay there too.

One cold node on one (shared) core dials 399 others in 10.3 s, two at a time, and has used 11 s of CPU by then, its start included
(`DetectionTrial`; see [failure-detection.md](failure-detection.md)). A node that is not up is not retried, since it will dial when it starts.

**Tried and dropped:** the directory already names each key, so the authority's signature on a certificate might be skipped. With no
check at all, a cold handshake went from 13.8 and 17.2 ms to 10.7 and 15.0 (21 nodes, two runs each). That is not worth leaving
standard certificate validation for.

**Not measured:** 400 separate JVMs, and real networks.
