# The thread that evaluates also owns the sockets

**The problem.** A frame used to wake three threads in turn: the link thread read it, a query worker evaluated it, and the link thread
wrote the reply. Most frames are small, so the waking cost about as much as the work. We knew from a profile (async-profiler, with kernel
stacks) of 8 one-worker nodes on 4 cores, with 400 peers, 3 million facts, 60 audits and 330 writes a second:

| | share of the nodes' CPU |
|---|---|
| the engine | 39% |
| link threads: system calls 9%, TLS and Netty 8%, waking workers 1% | 18% |
| workers going to sleep, waking the link thread, and ticking | 6% |
| HTTP, which is mostly the writes' requests | 9% |
| saving and replicating the writes | 9% |
| the JIT compilers, three minutes after the start | 16% |

The nodes switched context 230 times for each audit.

## The design

A query worker is now a *job*: it works in *turns*, on whichever thread is given to it. The link thread reads all sockets that have bytes,
gives each worker that has work a turn, and then makes one write to each neighbour, with the frames of all queries. A frame that
arrives at an idle node wakes one thread. `JobLoop` is that loop.

A node with several cores has several workers. While they only have short work, the link thread does all of it. When a turn ends with
work left over and another worker is waiting too, all but one move to threads of their own until they are idle again, or for 50 ms. Their frames then
cost what they used to. So does a worker whose last turn took over 10 ms, as turns do that wait for the disk.

## A busy node must still answer pings

A turn can last long: the engine may wait for the disk, or be inside a step that can't be interrupted. If nobody read the sockets meanwhile,
other nodes would suspect this one after 250 ms, and its replication would stop too.

| option | |
|---|---|
| Accept that | Not built. A node whose data is larger than its memory would be taken for dead whenever it is useful. |
| Pings on a connection of their own | Not built. A pong would no longer prove that the frames before the ping arrived, which `Links` promises. |
| Leader and followers: wake another thread to watch the sockets before each turn | Not built. That is the very wake-up that we want to save. |
| **A standby thread that looks every 40 ms** | If a turn has lasted 10 ms, it serves the sockets until the turn ends, and moves other workers to their own threads. It cost 0.6% of the CPU, and it sleeps on an idle node. |

The sockets belong to whichever thread holds `JobLoop`'s lock. `JobsTest` blocks a job and checks that pings, frames and other jobs go on.

## Figures

Restarting a cluster for each variant told us nothing: other work on the machine changed the cost of identical code by a tenth from one run to
the next. So we built the variants into one JVM behind a switch (not kept), and changed it every 5 s, six times each, in one warm cluster as above.
"Own thread" sends every turn to the worker's thread, which is the old design. CPU and switches are those of the workers and link threads.

| audits a second | variant | CPU ms for each MB of frames | CPU ms an audit | context switches an audit | socket writes an audit |
|---|---|---|---|---|---|
| 60 | own thread, turns of 0.5 ms | 253 | 26.4 | 195 | 86 |
| | link thread, 0.5 ms | 223 | 24.6 | 61 | 106 |
| | link thread, 3 ms | 229 | 23.5 | 60 | 104 |
| 115, near the peak | own thread, 0.5 ms | 233 | 24.2 | 136 | 67 |
| | link thread, 0.5 ms | 208 | 22.2 | 40 | 83 |
| | link thread, 3 ms | 197 | 21.5 | 42 | 79 |

So the link thread saves about a tenth of this CPU, of which the engine of that day was two thirds, and 70% of the switches. Longer turns save a
little more near the peak. A frame may wait a turn to be read and another to be answered, at each of 60 hops, so we chose 2 ms.

## Clients on the same thread

We also gave the HTTP server the link thread as its event loop (commit e0e84f8), and ran that beside the usual design: two clusters of 4 nodes on 2 cores
each, at 45 audits and 200 writes a second, once. Context switches of those threads fell from 1,880 a second to 1,710. Their CPU was 710 ms a second
against 630, but the replication threads, whose code was the same, differed as much (146 against 126), so we saw no gain. An audit has a hundred frames and only one
request. It would also let a stranger's TLS handshake or a large body delay pings, out of the standby's reach. Clients keep their own threads.

## What is left

Sockets, TLS and sleeping are now about a fifth of a node's CPU: the kernel's sending 5%, its receiving 1%, TLS 4%, going to sleep and waking 3%, and the
rest in small parts of Netty. All of that is paid for each write to a socket, so further gains must come from fewer writes.

A small write of facts costs roughly 1.3 ms, by the profile, over both copies at 40 writes a second to a node. RocksDB, the sync of the commit log, and HTTP each take a sixth to a third,
and no part stood out, so we changed nothing there.

## Wrong guesses

- We expected fewer writes to sockets. There are a fifth more. Waiting for a second thread had let frames gather by accident.
- We expected copies and allocation for each frame to matter. Copying a frame into and out of its array is under 1% of the CPU. What costs
  is the system call, and running TLS and Netty on caches that the engine has just emptied.
