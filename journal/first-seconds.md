# A node's first seconds

## The problem

The promise check's `upgrade` failed once in CI ([B1370](bugs/B1370-first-queries-after-a-restart-miss.md)), and `move` broke its cap on six cores ([B248](bugs/B248-light-queries-refused-during-a-move.md)).
Both keep four cores over 95% busy with JVMs that are less than two minutes old.

We guessed that [the cost of the fixes](cost-of-correctness.md) was the cause. It is a small part. These are shares of the nodes' CPU time in `upgrade`, from async-profiler:

| | a82eeb51 | with the fixes of 0.3.0 |
|---|---|---|
| the optimizing compiler (C2) | 27% | 28% |
| the quick compiler (C1) | 11% | 12% |
| the threads of loads, and so [the gate](one-gate.md) | 1% | 5 to 6% |
| [witnesses](witnesses.md), without sending their frames | none | about 2% |

Three kinds of query come near their deadlines there, with either build.

- The first at a restarted node, which allows 1 s.
- Those that need a node whose links have just come up.
- A count over an upload of 70,000 rows. It needs 0.3 to 1.1 s of CPU, gets a quarter of a core, and allows 4 s.

## What was chosen

1. **A restarted node rehearses** three queries and two forms on made-up peers, in its own engines (`QueryWarmUp`). Its first audit then loads 14 of the engine's classes, and not 593. [We had judged](slow-start.md) that not worth building, from the event loop's share alone.
2. **C2's first thread runs at nice 5.** [An earlier trial](restart.md) had found that this nearly ends late refusals, and left it out for the sake of speed. Java may start more such threads on a large machine, and those may keep the usual priority.
3. **Writes reuse threads** (`ReusedThreads`). Starting one took about 1.5% of the CPU, and `Thread.start` makes the event loop wait until the new thread has run.

## Runs

The machine's other cores were busy, and its speed varied by a third. So these show a tendency at most. Each cell lists single runs, and a star marks one under the profiler.

| `upgrade`, seed 5206 | slowest that allowed 1 s | slowest that allowed 4 s |
|---|---|---|
| a82eeb51 | 0.62* | 3.06* |
| cc548139 | **missed\***, 0.93 | **missed\***, 3.67 |
| the rehearsal alone | 0.93* | 2.45* |
| with C2 at nice 10 | 0.41, 0.22* | 3.17, 3.97* |
| with C2 at nice 5 | 0.45 | 2.52 |

At nice 10 the count's code stayed unoptimized for too long, so we took 5.

| `move` on six cores, seed 5205, to the end of its first move | refusals, of which CI allows 60 |
|---|---|
| a82eeb51 | 92 |
| cc548139 | 109, 101, 32 |
| C2's thresholds ten times higher | 86 |
| C2 at nice 5 | 68 |
| the same, and reused threads | 30 |
| C2 at nice 10 | 15 |
| no C2 at all | 0 |

Doing without C2 was not taken, since a warm node would need half as much CPU again.

## Costs

- A restart takes 0.7 s more of CPU with a trained cache, and about 1.5 s without. Its peers take no writes meanwhile.
- A node whose cores stay full reaches its full speed later. That was not measured.
