# The engine's second core

## The problem

At 49bacc8 an audit cost 6 to 10 µs of CPU for each row, and the profile was flat. A row was built as objects at three nodes, and each part's rules were
interpreted afresh for every query. The same code was the hardest to change: it had two interpreters, and 18 of its 26 classes formed one cycle.

A pointer chase showed why tuning had not helped. On our machines a load takes 12 ns within 1 MB, and 140 to 200 ns beyond it. There is in effect no third level of
cache, so an audit costs the cache lines that it touches, and every megabyte that it allocates pushes out all that was warm.

## The design

The first core ran rules and sent their results in one pass, so evaluation, tables and messages all called one another. The new one separates them with a value.

- The **interpreter** turns one subgoal into an **expansion**: its local answers, and the calls that it needs, as bytes. It knows nothing of who asked.
- An expansion is therefore a function of the peer's rules, some facts, the binding and the date, and can be **remembered across queries**. It lists the lookups that
  it rests on, and the store's change feed says whether any of them differs at the version of the query that wants it. Nothing is ever invalidated, so `as_of` needs no special case.
- **Tables, batches and the answer's JSON work on encoded rows.** Values are objects only inside the interpreter.

Exports and modes are checked before a subgoal is expanded, and disclosures are counted as its effects are carried out, so the cache can't get round either. A remembered
expansion counts the same `facts_read` and the same fuel as a fresh one. That keeps the statistics right, and makes a simulation's run the same whatever the cache holds.

The cache is a ring buffer that overwrites its oldest entries, with a set-associative index. It makes no garbage and its size is fixed. All workers share it, and read it without a lock.

## What was measured

`EngineBenchmark` runs real engines, stores, frames and JSON on one thread: 400 peers, 20 million facts and 12 nodes, with the same 200 audits in every round, of 3,364
rows on average. The machine was shared and busy, so the builds in one table ran at the same time, and each figure is the median round of one run.

| | CPU ms an audit | MB allocated | tuples shipped | kB sent |
|---|---|---|---|---|
| the first core, 49bacc8 | 9.6 | 5.8 | 8,012 | 166 |
| encoded rows and remembered expansions, f6f552e | 7.4 | 6.1 | 8,012 | 200 |
| with reused views and buffers, and fused calls, 5ae89c4 | 5.5 | 3.0 | 5,997 | 182 |

**The cache alone was a disappointment.** We expected it to halve the cost, and it saved a quarter. Interpreting had been only a ninth of the time, and the first version
made a new 24-byte view of a row at every step, so it allocated more than the core that it replaced. On 12 real nodes it cost 6.2 µs a row, which was no gain at all.

Three changes followed from that profile, and landed together.

- **Views are reused.** A batch's reader, an expansion and a table each own one `Row`, and point it at one row after another.
- **An answer and the call that follows from it are one tuple.** In a transitive closure, `(part, maker)` is both an answer to be offered to the maker and the next call to
  the maker. The first core's journal had rejected fusing them, because it seemed to need a second path through the rules of access. It does not: the receiver finds the two ordinary subqueries
  by the ordinary checks, and shares only their test for repeats.
- **All the lookups of one value share a cache line of the change feed.** Checking remembered expansions had been 7% of a real node's time, which was twice the cost of fetching them. It is now 4%.

On 12 real nodes at 6ff88a7 a row cost 3.9 µs, where the first core cost 6.3 ([later figures](one-machine-runs.md)). We wanted 3. The where-used guard takes half
the CPU on one thread, and yet was 1.3 times slower on freshly started nodes. We suspect code that is not yet compiled, and have not checked.

## Wrong guesses, and what was not built

- **That a benchmark on one thread would predict real nodes.** With 12 busy nodes on 12 cores, even the loop that writes JSON takes twice as long. We suspect that those cores are pairs of
  hardware threads. Shares of a profile carried over well; times did not.
- **That the JVM's settings would matter.** At 5ae89c4 on 12 nodes, at 800 audits a second after 35 s of warming, a row cost 4.0 µs with G1, 3.9 with the parallel collector, and 4.8 with the serial one and one
  worker. Pinning each node to its own core was no better. The JVM's usual inlining limits gave 5.5 ms on one thread against 5.7 with ours. Each is one run.
- **Operators over batches** were not built as a rival. At full size a batch has 2.4 bindings, and with the cache most bindings run no operators. What batching is good for, overlapping waits for
  memory, is done for the cache: the agenda fetches the entries of 32 subgoals together.
- **Remembering a peer's whole local closure** would save the probes for parts made in house. It was rejected by argument: shared sub-assemblies would be shipped once for each path to them.

## What checks it

`tools/plant-bugs` has the twenty bugs that the simulation had caught in the first core, and five in the new one. The simulation catches all 25, the slowest at seed 785.
Four more bugs that we planted **survived 1,500 seeds**, which showed gaps in its workloads. Each now has a unit test, which we saw fail with the bug in place.

| planted | why the simulation misses it | caught by |
|---|---|---|
| One peer's expansion is used at another | Its peers almost never have the same rules | `EvaluatorTest` |
| An expansion forgets the lookups of a costly inline call that it reused | It needs two bindings, one costly call, and a write | `EvaluatorTest` |
| A part is not offered to its maker if it was called about earlier | It needs fused and plain calls for the same part | `FusedCallsTest` |
| One caller's right to a restricted relation is reused for another | It needs two callers with the same return address | `PrivacyTest` |

## What bounds it now

The profile of a real node is flat again. The engine is 71% of it. Fetching and checking expansions is 15%, taking in batches 12%, sets of rows 6%, parts whose status comes from a certifier about 7%, and
writing JSON 2%. For small audits the sockets and TLS cost as much as the engine, and parsing and planning the query's text is 8%.
