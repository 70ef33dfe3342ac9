# Pulled walks at full size

## 400 processes on one machine

First we ran 400 nodes on 32 cores, at f4c4eec5, with 10 million facts on seed 60417 and no delay. To fit, each had a heap of 128 MiB and no optimising compiler, and other builds shared the cores. So the waits say little.

- The mesh has 80,000 connections, and was whole about three minutes after the first node started. An idle node then used 0.6% of a core, 54 threads, 545 descriptors and 213 MiB.
- Of 1,816 forms, 1,529 were complete, and all of those were right. Most of the first 20 s were refused or late. In the last run all 346 were complete, at 15 a second, with a median of 139 ms. [The raw lines](results/scale/400-processes.jsonl) have the rest.
- A profile of eight nodes showed no step that grows with the number of nodes.

## The question

One machine gives each of 400 nodes a twelfth of a core, and a thousandth of its facts. [A hundred machines](pulled-walks-on-100-machines.md) put four peers on each, so they evened out the load and hid three quarters of the neighbours. These are left:

1. Is the highest rate the 550 a second that packets alone predict? Or do the largest suppliers fill first, since their share of each audit does not fall?
2. Does the form hold one second at 40 ms and 200 a second, with and without loss?
3. Do portfolios of 5,000 products, which must be sliced, all end in 20 minutes?
4. Does booking hold with 400 origins: in an overload, a burst, a failover and a restart?

The targets are for 400 machines with 8 billion facts, so no smaller cluster answers them. We run it once.

## The run

The build was 75514049, trained, with default settings and the standard rules, on seed 46229. Six more machines with 8 cores drove it, with no delay to the nodes. [The page of figures](../docs/performance.md#at-full-size) has the results, and [the raw lines](results/scale/400-machines-pulled-walks.jsonl) have every run. No answer was wrong.

- **Loading** took 5 minutes for the median peer, and 21 for the slowest. The first engine's whole load had taken six.
- **Five machines were lost** without our asking, and we can't tell why. Two came back with empty disks and untrained, and were in step 55 s and 34 s after they started.
  The third went at about the time of the run at 150 ms, and stayed down. Two more went during the night, when the largest one-core node held 2.8 GiB, so a lack of memory is not ruled out. Another machine was replaced before loading, since its training had not ended in 17 minutes.
- **From cold,** 27% of 200 audits a second were served in three minutes, and 966 of 10,815 admitted audits missed. Several one-core suppliers were full before the first audit, apparently building hash indexes, which took minutes for a large peer. Ten minutes later, 61% were served.
- **The loops were never all learnt:** 3.2 million of about 8.4 million links were, before the night. We had meant to run the night first, and lost the time for it. So no figure is of the state that the goals call *once learnt*.
  Asking the same audits again stands in for it, and flatters it, since 98% of their probes hit. At 100 a second and 40 ms, those had a p99 of 1.6 s. New ones at 50 a second had 2.4 s.
- **The night failed.** No portfolio was complete in 825 s: 375 ended with `deadline`, 23 were refused, and two gave no verdict. Of 164,627 audits beside them, 55% were refused, and 1,367 admitted ones missed.
  Probes fell from 4 million a second to under one, while frames doubled. That is how rounds broke into ever smaller visits [on 100 machines](sliced-portfolios.md#sharing-the-night-with-the-days-audits), before pacing. We did not trace it, and don't know whether 20 minutes would have done.
- **The restart** killed 397 nodes within 1.2 s, under 200 audits a second at 40 ms. The 788 copies that had a partner were in step within 48 s. The six without one waited, as they must, so answers that needed them were incomplete.
  That spoils the count of misses, which was 9,115 of 10,960. But 71% were still refused from 70 to 120 s after the kill.

| rows, for audits asked again at 100 a second | audits | p50, ms | p99, ms |
|---|---|---|---|
| under 1,000, with no loop | 1,016 | 315 | 894 |
| 1,000 to 5,000, with a loop | 560 | 568 | 1,515 |
| 5,000 to 20,000, with a loop | 282 | 828 | 1,741 |
| 20,000 to 100,000 | 76 | 1,246 | 2,563 |

## What bounds the rate

At 200 repeated audits a second, an audit was 1,100 frames and 430 kB. Of the 460 cores, the nodes used 38, and all else on their machines 83. The hosts stole 46. With no load at all, the machines used 37 cores, of which the nodes had 2.4.

**The bound was the slowest machines.** Several had 55 to 68% of their core stolen, and were full at a third of a core, while the median machine was 27% busy.
A walk calls hundreds of nodes, and each round waits for its slowest. Admission saw their backlog, which was the reason for nearly all refusals. Nothing moved enough reads to those peers' other copies.

**But good hosts would not reach the goal.** The busiest one-core suppliers used 0.6 of a core at 200 a second, and 0.1 when idle, so they would fill near 350. Our prediction of 550 had spread the packets evenly. Even if all 460 cores were filled evenly, this cost gives about 1,000.

The first engine held 400 plain queries a second on such machines. That was another day, under the benchmark's own rules, and we did not run the two in turn. So **pulled walks may be slower at full size,** though they are faster on 12 nodes.
The plain query did worse than the form here. It ran second, with its own caches cold, and up to 70% of its probes missed.

## What would break first at 4,000 peers

This is reasoning, not measurement.

1. The rate would not grow. The largest suppliers are in most audits whatever the number of members, so they need cores in proportion to all demand.
2. The wait would grow, since more nodes in a round means a slower slowest one. Calling the other copy when a reply is late is what we would try first.
3. Learning needs about eight audits for each loop, so ten times the loops would take a working day. Hubs already lack the memory for all their paths.
4. The full mesh would give each node 4,000 connections, and a restart of all would be 8 million handshakes.

## Our mistakes

- **One driver was too few.** At 200 answers a second, up to 377 of its audits got no verdict and its writes waited 15 s. Six drivers, asking the same audits, had neither, so we blame its tunnel. Runs that the raw lines do not call `merge` had one driver. So had the peak on 100 machines.
- The driver can't start while a primary is down. Each of the first two lost machines thus cost a series of runs, and the night had 14 minutes left in place of 20.
- One of the six drivers began every run 5 s late. We merged its samples all the same, and shifted them for the timelines. So a sixth of the burst came 5 s after the rest, which flatters it.
