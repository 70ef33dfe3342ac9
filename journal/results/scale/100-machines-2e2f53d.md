# On 100 machines, at 2e2f53d

These are earlier figures. [The current ones](../hundred-machines.md) replace them.

These runs measure [verified paths](../../verified-paths.md) and [admission](../../admission.md). They are scaled down from [full size](../scale.md): 400 peers and 200 million facts, with four primaries
and four replicas on each machine, and 250 writes a second. Twelve machines had 4 cores: those of the six largest suppliers and the six busiest origins. The other 88 had 1 core and 4 GiB.
Their network was a tunnel that runs on the machine's own cores, and it also added the delay and loss. *Lossy* means 40 ms round trips, 10 ms of jitter and 0.5% loss each way.

The commit was 2e2f53d, with default settings. The seed was 202, on which nothing was tuned. **Each figure is one run** of 20 to 150 s, on one set of machines, and no answer was wrong.
The command is `tools/bench run --in kw --writes 250 --deadline 10 --rate R`. The [raw lines](100-machines-paths-and-admission.jsonl) have the other arguments, and also the runs of earlier commits on seed 101. Their b899829 is 7de6cdb before a rebase.

At 2 ms, p99 was 0.65 s at 220 audits a second, and 2% were refused at 260. So the highest rate that holds 1 s is between those.

## The wait across the internet

The goals are a p99 of 1 s at 40 ms, and 1.5 s on the lossy network, with none refused. None was refused in these runs.

| graph | network | audits a second | p50 / p99, ms | |
|---|---|---|---|---|
| the main job | 40 ms | 100 | 419 / 846 | met |
| | 40 ms, with `--fresh` | 100 | 414 / 838 | met |
| | 40 ms, with the largest supplier's node killed in the middle | 120 | 400 / 792 | met |
| | lossy, in its first minute | 100 | 542 / 1,062 | met |
| | lossy | 220 | 617 / 1,237, at the slower of two drivers | met |
| `--many-loops` | 40 ms | 100 | 443 / **1,506** | missed |
| | 40 ms, with `--fresh` | 100 | 445 / **1,529** | missed |
| | lossy, in its first 40 s | 100 | 573 / **1,674** | missed |

A rate of 100 is a little under half of the highest. The first version of paths had a p99 of 867 ms at 140 a second and 40 ms, on seed 101.

**From cold,** with new JVMs and nothing learnt, 950 of the main job's first 2,653 audits were refused, at 60 a second and 40 ms. None was refused after 45 s, and from 60 s on p99 was under 1 s. Its first two rows above came after four minutes.

The other graph had been learning for six to ten minutes, four of them with no load. It started badly. With cold JVMs at 100 a second and 40 ms, 84% were refused in the first 30 s, and 40% of the admitted got a late 429. In its next run,
on the lossy network, 8% were refused and p90 was 4 s. After nine minutes its walks had ended, but learning was still 7.5% of the frames, against a goal of 5%. We have not found why its tail is longer here than in the model.

## Overload

Each run steps up from about 100 audits a second, and lasts 25 s. The goals are that 99.9% of the admitted audits are on time, and that goodput is at least 90% of its peak. Every miss was a late 429.

| network | audits a second | admitted | missed | goodput |
|---|---|---|---|---|
| 2 ms | 720 | 7,560 | 0 | 281 |
| | 2,400 | 6,764 | **9, or 0.13%** | 260 |
| lossy | 340 | 8,145 | 0 | 312 |
| | 720 | 8,693 | 0 | 323 |
| | 2,400 | 8,485 | **13, or 0.15%** | 316 |

At d861531, on other machines and seed 101, the same steps to 600 and 2,000 missed 1 and 0 at 2 ms, and 2 and 12 on the lossy network. In the raw lines, the runs of 2e2f53d whose names begin with `w` had drivers that started 10 s apart, or one that did not start.
They missed none, and we use only the first of them, for the row at 220 above.

**After a restart of every node,** at 120 a second, no audit ended with `deadline`. But 23% of the first 55 s were refused, the last of them after 30 s, and 4 of 5,035 admitted got a late 429.

## A killed or paused node

These are the other origins' audits in the 10 s after the fault. The goal is no incomplete answer, and a p99 of 1.5 s. **None was incomplete.**

| network, audits a second | node | paused: p99, ms | killed |
|---|---|---|---|
| 40 ms, 120 | the largest supplier's | **2,020** | 820 |
| | the busiest origin's | **1,716** | 1,177 |
| 2 ms, 200 | the largest supplier's | **1,900**, and 3 of 1,988 refused | not run |
| | the busiest origin's | 1,008 | **204 of 1,757 refused** |

That origin's replica was on a machine with one core, and took over its audits. That is our guess at the cause of the last figure.
