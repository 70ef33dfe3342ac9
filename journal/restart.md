# A restart of every node

**The problem.** From 15 s after restarted nodes serve, they should take 200 audits a second and refuse none. On [100 machines](results/scale/100-machines-2e2f53d.md) they refused audits for
half a minute, at 120 a second. [Earlier trials](jvm.md#starting-cold) had found that only Java's ahead-of-time cache helps, and a user who did not know of `peerlog train` had none.

**The goal is still missed on slow machines.** With the cache, 100 machines whose warm capacity was about 220 audits a second were asked 200 (0d5c2ee, one run). They refused 78% in the first 10 s,
half from 20 to 40 s, and none from 65 s. No query ended with `deadline`, and 21 of the 8,440 admitted got a late 429.

## Where the time goes

Five nodes with 60 peers and 3 million facts were restarted, each on a core of its own, with `query.sort-above = 0` so that they relay as a large consortium does. About 4 s after they served came
`tools/bench run --warm-up 0 --writes 50 --deadline 10 --timeline 5`. The machine was shared, and each row is one run of the same audits. [The raw lines](results/one-machine/restart.jsonl) have every run.

| 240 audits a second, which take 40% of a warm node | serving after, s | refused in each 5 s, of about 1,200 |
|---|---|---|
| no cache (`-XX:AOTMode=off`) | 3.9 | 1,057, 606, 144, 20, 0 |
| **the cache** | 3.9 | 757, 142, 0, 0, 0 |
| the cache, and the quick compiler (C1) alone | 2.0 | 462, 76, 0, 8, 0 |
| the cache, and both compilers at nice 5 | 2.4 | 847, 178, 0, 0, 0 |

So on these cores the goal holds with the cache. The compilers take 6 s of a node's CPU in that time, four fifths of it for the optimizing compiler (C2). One of the real machines that we looked at used about 14 s more than
when warm, and training took three times as long there. We infer that their wait is for the compilers too. Links are dialled at the start already, and hash indexes and paths survive a restart.

**Idle time does not help.** When the audits began 13 s after the nodes served, 771 and 185 were refused in the first two periods. A JVM compiles only what it runs.

## What we tried

To match the slow machines, the five nodes then shared two cores, at 120 audits a second, and two such clusters ran side by side. Each cell gives two runs, with different audits.

| with the cache | refused, of about 4,800 | none refused from | late 429s | once warm |
|---|---|---|---|---|
| **the defaults** | 2,044; 2,381 | 30 s; not in 40 s | 156; 142 | |
| C1 alone (one run) | 1,068 | 30 s | 0 | half as much CPU again |
| C2's thread alone at nice 10 | 1,288; 2,293 | 30 s; not in 40 s | 2; 12 | the same code, later |
| the same at nice 5, and at 19 (one run each, of the second audits) | 1,907 and 1,463 | not in 40 s | 1 and 18 | |
| less inlining (50, 500 and 6) | 1,393; 2,023 | 20 s; 25 s | 20; 237 | 8% and 10% more CPU |
| classes initialized at the start, `AOTCompileEagerly` and `SkipTier2IfPossible` (one run) | 2,039 | not in 40 s | 111 | |

**We changed no flag.**

- Less inlining halves C2's work, and ends the refusals soonest. But it costs CPU for ever, and restarts are rare. Its cost is from two pairs at 70 audits a second, from 50 to 100 s.
  There refusals all but ended after 15 s, and with the defaults after 20 s.
- A low priority for C2 nearly ends the late 429s. But a full node then never gets the fast code that would relieve it, so refusals drag on. Java has no flag for C2 alone, either, so the launcher would have to find the thread by its name.
- We had hoped that the cache's profiles would let Java compile everything before the first query. Initializing the 5,361 classes of a real run did nothing alone. With the two flags, the quick compiler's work moved to the start,
  and refusals on whole cores fell from 956 to 616. But serving began twice as late, most of C2's work still waited for queries, and on slow cores nothing was gained.
- A rehearsal before serving was not built. It would meet the goal by refusing everything for as long as it ran.

A cache that holds compiled code would mend this, and Java 25 has none.

## Training without being asked

| when | |
|---|---|
| in the build or the release | The cache fits only the very same Java, and would double a build's time. |
| before a node's first start | The service did this at first. Then training took three minutes on a slow machine, and a peer takes no writes while one copy is down. |
| **two minutes after a node starts with no cache** | It runs at the lowest priority, and only if memory allows: it needs 0.9 GB. Short tests never meet it. The first start after an upgrade gains nothing, unless the operator trains beforehand. |

This replaces the training that `cluster up` did on a crowded machine, which made a first start slower.

The training now relays sealed batches and asks as an auditor, as real nodes mostly do. It also used to stop asking after 12 s, however slow the machine. Asking all 800 questions takes one core 51 s and not 36,
and in one pair of runs p99 from 5 to 10 s after a restart fell from 357 ms to 89. The cache's name now includes the jar's time, since Java ignores a cache once that changes, and nothing would have made a new one.
