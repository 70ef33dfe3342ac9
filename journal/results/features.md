# Runs of the store, uploads, the monitor and admission

## Data ten times the memory

**Answers stay exact, but a node does under a tenth as many audits, and no rate that we tried held p99 within 1 s.** If a node's data is far larger than its memory:

- **Keep the disk's read-ahead at Linux's default of 128 KiB** (`/sys/block/*/queue/read_ahead_kb`). Our machines came with 8 MiB. Each node then read about 1 GiB a second, and 6 of 620 audits were complete.
- **Set `query.threads` to four for each core.** A worker waits for one read at a time. In the 90 s after a restart, 12 workers completed 1,419 audits, and 3 workers 803.
- Leave the page cache some room. A node with 267 copies took about 400 MiB beyond its heap.

Three virtual machines with 3 cores and 12 GiB held 400 peers and 300 million facts, and a fourth drove them. Each node's folder had 10.2 GiB, of which 2.9 were hash index files.
Then all but 1,000 MiB of each machine was locked away, which left about 200 MiB of page cache beside a heap of 352 MiB. Each figure is from one run of 30 to 70 s.

| | all the memory | 1,000 MiB | 1,000 MiB, 12 workers |
|---|---|---|---|
| *20 audits a second, no writes:* complete, of 760 | 759 | 628 | 753 |
| p50; p99, ms | 42; 488 | 1,178; - | 292; 9,932 |
| CPU for each audit, ms | 65 | 267 | 223 |
| disk reads for each audit | 126 | 2,900 | 3,400 |
| hits in the cache of expansions | 72% | 50% | 48% |
| *5 a second, 1,000 writes:* complete, of 177 | 177 | 174 | 177 |
| p50; p99, ms | 41; 1,782 | 566; - | 262; 5,805 |
| hits in the cache of expansions | 84% | 52% | 50% |
| *`--fresh`, 1,000 writes:* audits a second; p50; p99, ms | 40; 57; 1,832 | 5; 601; 7,779 | |
| *overloaded, 1,000 writes:* complete audits a second | 174 | 8 | 15 |

A dash means that over 1% were refused or incomplete. None of the 43,406 complete answers was wrong. The last two figures of the last row are from the 90 s after a restart.
The runs had no warm-up of their own, which probably lengthens p99 in every column. A disk read took about 0.1 ms, so the host may have cached it, and a slower disk would do worse.

The commit was a8c792b. All but the first column's last two rows also had a hint to the kernel that we have since removed; at this read-ahead it made no difference to the audits completed (803 against 790).
The [journal](../read-path.md#whole-nodes-with-a-tenth-of-the-memory) has the causes, and [results](scale/ten-times-the-memory.txt) has every run.

```sh
tools/bench init kw --hosts host0,host1,host2 --peers 400 --facts 3e8 --seed 4127
# Start and load the nodes as in benchmark.md, run audits until hashed/ stops growing, and stop them. Then on each machine, as root:
echo 128 > /sys/block/vda/queue/read_ahead_kb
sysctl vm.min_free_kbytes=16384 vm.watermark_boost_factor=0
tools/leave-memory 1000 &                                    # wait until it says what it holds
PEERLOG_JAVA_OPTS=-Xmx352m ./peerlog node kw/nodes/n0 &
iostat -d 40 2                                               # during each run
# On the driver's machine, after 90 s at --rate 25:
tools/survey kw --start-at T --seconds 40 &
tools/bench run --in kw --start-at T --seconds 40 --warm-up 0 --deadline 10 --rate 20 --writes 0 --stream 10
```

## Uploads

`tools/measure-sync SCRATCH --rows N` syncs a shuffled bill under the standard rules, and then changes 0.1% of its lines on each of three nights. Each node has one core and a heap of 2 GiB, and the command has another core.
One client audits the peer throughout and another writes to it, and every audit is checked. The figures are from one run at each size, on a machine that was busy with other work.

| lines of the bill | 2 million | 20 million |
|---|---|---|
| the first sync, s | 22 | 147 |
| the longest wait of another write during it, s | 11 | 98 |
| each night, s | 6.5, 5.5, 4.9 | 41, 34, 48 |
| audits' p99 on those nights, ms | 119, 88, 39 | 105, 74, 230 |
| the longest wait of another write on them, ms | 62 | 366 |
| the primary's peak resident memory: after the first sync; at the end, MiB | 965; 1,069 | 1,118; 1,667 |
| the command's peak resident memory, MiB | 120 | 141 |

Most of a node's resident memory is heap that it has touched. A first sync of 20 million lines also succeeds with heaps of 192 MiB.

## The monitor, records and reports

Seconds of wall time, as the least and the most of three runs. Seven nodes and the client shared four cores of a busy machine, on loopback and with no trained cache.
The generated products have up to 40 lines each, over five tiers of 4,000 parts, some far more used than others. Each portfolio's findings and products were checked against a plain calculation from the files.

| | 10 products, 6 findings | 5,000 products, 61 findings | 5,000 products, 2,696 findings |
|---|---|---|---|
| Python, `portfolio().to_pandas()`; the most is the first ask after loading | 0.06 to 1.9 | 0.2 to 2.2 | 0.5 to 1.6 |
| `audit --all --record` | 0.7 to 0.8 | 0.7 to 0.9 | 3.0 to 3.9 |
| `monitor` | 0.9 to 1.0 | 1.4 to 1.6 | 9.2 to 10.5 |
| `report` | 0.6 | 0.5 to 0.6 | 3.7 to 4.4 |
| `verify --offline`, of the report | 0.5 to 0.6 | 0.6 | 1.9 to 2.3 |
| the console, from its link to the first tree | 0.5 to 0.8 | 1.1 to 1.2 | 2.2 to 2.4 |

A record grows with the products that each finding affects: 84 kB in the second column, and 19 MB in the third, where each affects about 480.

## Admission before booking

- **On [100 machines](hundred-machines.md#overload),** a sudden tenfold overload made up to 0.63% of the admitted audits miss, and goodput fell to between 70% and 87% of its peak.
- **Admission misses these bounds.** Each has a test in `LoadTest` or `AdmissionQueueTest` that is marked `@KnownBug`, which `mvn verify -Pfull` runs and expects to fail, and
  [the journal](../admission.md#known-limits) has the figures.
  - A burst that can't all be done by its deadline is cut only at origins that hold more than about seven of it. The rest get 429 at their deadline. Of 2,000 simulated audits that needed 40 s, that was none on 12 nodes and 1,200 on 400.
    Of 100 very large audits at once, it was about 70. Those had 10 s. With deadlines of 30 s, a burst that needed 60 s missed 200 to 320 even on 12 nodes.
  - A burst that would just fit is partly refused in its first second. Of 2,000 simulated audits that needed two thirds of their deadline, that was 2% to 17%.
  - In one simulated tenfold overload of 400 nodes, goodput is 89% of the peak, where the goal is 90%.
  - In an overload of new JVMs, 2% to 11% of the admitted audits missed in the simulation. On six real nodes that shared three cores, 43% did.
  - A steady queue of more than about a second is taken for an overload, even if its clients each await their answer and all would be in time.
  - Beside a flood of very large queries at a one-core origin, other tokens' p99 there can rise by more than 300 ms.
  - A member that floods with a new token for each query gets a few of other origins' queries refused.
  - Since a busy copy no longer passes queries to the other, [two more simulated runs](../bugs/B122-small-origins-refuse-a-light-load.md) miss their bounds.
- **Admission does not hold on every seed.** Of 510 simulated runs on ten new seeds, 4 missed a bound, and 3 of 510 did on slightly earlier code ([the runs](load-matrix.jsonl)).

  | seed | nodes and network | row | what missed |
  |---|---|---|---|
  | 313 | 12, 40 ms with loss | half load | 1 of 1,500 refused |
  | 318 | 12, 40 ms with loss | half load | 14 of 1,500 refused |
  | 314 | 12, 40 ms with loss | restart | 2 refused later than 15 s after it |
  | 314 | 40, 2 ms | 2,000 at once | 59 refused |
  | 302, earlier code | 12, 40 ms with loss | 10× | goodput 89% of the peak, where the goal is 90% |
  | 304, earlier code | 12, 40 ms with loss | network change | 1 of 1,500 refused |
  | 305, earlier code | 12, 40 ms with loss | network change | 3 of 1,500 refused |

  Of sixteen seeds of `LoadTest`, two broke a bound at 534a749 ([figures](../admission.md#holding-on-more-than-two-seeds)). On seed 214 an overloaded one-core origin had 6 of 385 admitted audits miss; that seed passes since queries are no longer passed to the other copy.
  On seed 112, beside a member that lies about its load, 16 of 1,500 are refused.
