# Probes: loops are known before anyone asks

## The problem

A first audit of a loop of 40 peers waits 24 round trips, and a later one 4. About 44% of audits meet a loop, and [audits teach too slowly](learning-at-full-size.md): at full size under 40% of the 94,400 loops were ever learnt.
With 1% unknown, p99 doubles. [The first design](verified-paths.md) had sweeps, which any frame could set off, and which sent out every key that a rule looked up ([B70](bugs/B70-walk-dumps-keys-under-a-mode.md)).

## The design

A **probe** is a call of `source` with no reply. It starts at one of a peer's own assemblies, follows the real rules from peer to peer, and leaves nothing behind. One that gets twelve peers deep has the `Mapper` begin there.
It stops at a link whose path is whole. On the wire it is about 20 bytes, since both ends know the goal and the day.

| question | choice | why |
|---|---|---|
| which forks to follow | A step with one call earns a credit, and each further call costs one. One probe in 16, and each after a write, begins with 24 | Most assemblies fork at once, and so cost one lookup. A wide probe can afford three calls at every step |
| which assemblies | Eight rounds, each of an eighth, with pauses that double from 15 s; then one round a day | Every member of a loop can find it, so the first rounds find nearly all. Later ones find the loops that a slower member's load has closed, or that only one member probes |
| after a small write | Its assemblies, within a second. They come from the change feed's last events | A link whose calls have changed is mapped again before a query meets it |
| after a large one | The rounds begin again, and pass over the keys that the feed knows to be unchanged | |
| a hub that is sent too many | The deepest goes first, and the shallowest is dropped | That only thins the starts, and needs no credits on the wire |
| pace | Slices of 2 ms. It rests twice as long as it has worked, and 15 times as long if the worker is 60% busy. While queries wait it has one turn in 33 | A clock also counts the wait for a cold disk, which fuel does not |
| renewal | A path is mapped again at half its life. One that is not whole is tried after 5 minutes, and then twice as late each time | |
| a restart | The rounds' progress is kept in `data/paths` | |

**What a probe shows.** It sends a supplier the numbers that the owner's own audit of that assembly would. That is what its portfolio sends, and also the lines of assemblies that are in no listed product.
To leave those out, each start would need a search upwards. Nothing is sent unless `source` is exported to all, and no frame starts a round. A probe that arrives is a call that any member may make, less its answers, so it is no guess.

## Figures

**Counted** on real engines in `RelayBenchmark`: 400 nodes, 40 ms, 250 writes a second, modes on, and 30 µs for a step. The constants were chosen before any run. Each cell is one run, on seed 5150. The first round begins at 10 s.
A loop is *known* if both copies of each of its parts have a whole path.

| loops known after | 30 s | 60 s | 2 min | 5 min | of |
|---|---|---|---|---|---|
| 200 million facts | 2,349 | 2,360 | 2,360 | | 2,360 |
| many loops, 20 million facts, which writes break | 1,966 | 3,004 | 3,139 | 3,147 | 3,152 |
| the same with no wide probes in the rounds | 2,049 | 2,995 | 3,135 | | |
| the same with only wide ones, for 3.4 times the steps | 1,589 | 3,029 | 3,144 | | |
| a stand-in for full size: 200 million facts at 1 ms a step, no writes, seed 6160 | | | 2,352 | 2,360 | 2,360 |

The stand-in gives each node the work of 8 billion facts at 25 µs a step, and its hubs dropped 9% of the probes. It has a fortieth of the frames' bytes and of the links, and no disk.

| 2,000 audits never asked before, at 200 a second | p50 / p90 / p99, ms | without probes |
|---|---|---|
| 20 million facts | 347 / 580 / 793 | 360 / 1,167 / 1,838 |
| many loops | 400 / 699 / 968 | 426 / 2,241 / 4,141 |
| 200 million facts, during a round | 355 / 554 / 761 | not run |

These are from before [visits](one-walk.md) replaced sites. With visits the first row was 385 / 510 / 673, for 1,000 audits.

**What it costs.** A round takes 0.6 million steps and 8 MB for each 20 million facts, so about 240 million steps and 3 GB at full size. Mapping the loops of one programme takes about 18 MB more.
Once all is known, a node with no writes sends nothing for twelve hours (`ProbesTest`). A day has one round and two renewals. With 250 writes a second, probes took 3 frames and 180 bytes a second at each node.

**On real nodes** (4 nodes on 4 cores of a busy machine, 400 peers, 19 million facts, a third with rules of their own, seed 31), the links were at 99.3% of their last count 40 s after the load, and level at 80 s.
The nodes spent 74 s of CPU in those two minutes, for 2 million steps. That includes the scans, the mappings, and whatever else follows a load.

**They do slow a cold, full cluster.** Four new JVMs on four cores, 2.5 million facts, no paths saved, and 30 audits and 100 writes a second from the first moment; the machine's load was several times its cores.
In three turns of 30 s, the nodes took 100 to 105 s of CPU with probes and 90 to 91 without. The median was 275 to 453 ms against 132 to 169, and 59 to 257 of 943 audits were refused against 19 to 103.
Later turns counted about 30,000 steps but over 20,000 links, so we put most of that down to mapping the guard's braid, which happens once. A mapping is not paced as probes are.
Two cures (a06f7d21) showed no gain, in two noisy turns each: charging the mapper's time to the probes' rest, and beginning no mapping at a fork while the worker is busy. The braid was mapped all the same. The mapper itself should give up on a dense graph.

**The guards** on that graph, with visits and probes, one run each: the ring took 37 to 54 ms in six passes, where it had taken 44 to 73. The braid took 45 to 64, where it had taken 48 to 61.

`ProbesTest` caught each of five planted bugs: no credit, one eighth for ever, no renewal, no probe after a write, and the setting ignored.

**A round reads each line once.** At first a start followed its peer's own calls too, until they left the peer or 16,384 units of fuel were spent. On bills that are 30,000 parts deep within one peer, every key cost that much.
`all_requests_at_once.py` then found nodes at a third of a core, a minute after the last client had left, with 80% of it there. The keys below have their own turns, so a round's start now reads only its own lines.
A written key, a known link and a probe that has arrived still descend. This came after the figures above, and after the run on 400 machines.

## Wrong guesses, and what we did not build

- **We expected loops that fork to need wide probes.** Keelworks' do not, since three steps in four are thin, and a thin step pays for the next fork. The wide ones are kept, at a quarter more steps, for loops in which every part has other components too. `ProbesTest` has those.
- **Wide probes also find the guard's braid.** Its 20,000 parts all get full paths, which is 100 MB over all nodes, and gains nothing. So a link that forks keeps its path only while a quarter of the memory is used.
- **A quarter of the parts, once, along chains with no fork** was the proposal. By its own count that finds 19% of the loops that fork. It also misses each loop whose last member is still loading.
- **Replacing the mapper by a probe that carries its trail** would be simpler, but any member could then write itself into a path. [That was tried](verified-paths.md#what-we-tried-for-the-first-version-and-what-went-wrong). So probes deleted nothing but the benchmark's run that taught the loops.
- **Peeling off the leaves, or heights,** would need a number for every part, and passes over every bill.

## What is left

- **Other goals are not probed.** `quantities`, `screen` and recalls follow derived relations, whose loops the first query teaches, in links of their own. To probe them too would multiply a hub's memory for paths.
  One path could serve all goals whose binding is a part: a visit names its goal, so a check could run that goal on the link's binding, and match its calls to the successors by peer and binding alone.
- **The page cache.** Scans go past the store's own caches, and steps past the cache of expansions. But both read through the kernel's. We expect pages that are read once to be evicted first, and have not measured it.
- **A node that loses `data/paths`** gets its links back from the first query on each loop, or from the next renewal. Its own probes stop at the next member's link.
- **Probes end at a node of 0.3.0,** which still takes part in mappings and checks. A loop is found if twelve members in a row have upgraded.
- **Queries still ask for mappings of known loops,** from deep parts above them. That is 1 to 3.5% of the frames.
