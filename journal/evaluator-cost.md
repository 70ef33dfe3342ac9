# What a row costs the evaluator

[An audit's profile](audit-speed.md) left the workers with 56% of the CPU and no hot loop. We wanted them three times cheaper, and got
**one and a half**. This is what was tried.

## Measuring

`EngineBenchmark` runs real engines, stores, frames and JSON on one thread, with no network: 400 peers, 20 million facts, and the same
200 audits in every round, eight at a time. They average 3,364 rows.

```sh
tools/test-java -da -Xmx5g -Xmn600m -XX:+UseCompactObjectHeaders -XX:+UseTransparentHugePages -XX:FreqInlineSize=100 \
  -XX:InlineSmallCode=1000 -XX:MaxInlineLevel=9 org.peerlog.datalog.engine.EngineBenchmark DIR 12 16 audits    # or: tainted ring ...
```

The machine was shared, and one build's time moved by a third from minute to minute. So rivals ran **at once, pinned to the same core**
after warming up, and we compared their threads' CPU times. Differences under 5% are still noise.

## The result

The evaluator of 5db96ef against that of 934bfaf, both over the later one's store. CPU and allocation for one question, on 12 nodes:

| question | ms before | ms after | MB before | MB after |
|---|---|---|---|---|
| the 200 audits | 17.6 | 12.0 | 8.7 | 6.4 |
| audit, the guard | 21.1 | 11.7 | 9.5 | 6.9 |
| common | 46.6 | 33.5 | 17.5 | 16.2 |
| only-in-one | 46.9 | 33.9 | 17.9 | 16.8 |
| counts | 25.3 | 21.7 | 11.0 | 8.8 |
| ring | 67.9 | 54.3 | 42.5 | 30.6 |
| braid | 83.2 | 70.5 | 60.1 | 44.0 |
| left-recursive | 30.8 | 27.9 | 13.7 | 11.5 |
| where-used* | 2,160 | 1,201 | 474 | 415 |
| tainted* | 952 | 313 | 3,731 | 104 |
| clean* | 1,021 | 335 | 3,737 | 110 |

\* Side by side, but on different cores.

The audits send 163 KB instead of 217, and ship 8,012 tuples instead of 8,634. **On real nodes a row costs about twice what it does here**: with twelve
JVMs on seven cores of a saturated machine, the workers took 6.7 µs a row, against 3.2 to 3.6 on one thread.

## What was kept

Changes that landed together were not timed apart, so most rows give shares of a profile, or counts.

| change | commit | evidence |
|---|---|---|
| A value that repeats the one above it is left out of a batch. A call follows the offer of the same part, and answers repeat their maker. | 53571f4 | 23% fewer bytes. |
| **One `Sieve` for a site**, in place of two row sets for each peer, and one in the origin's tally. Rows are packed into words, and sifted 32 at a time. A repeated task is dropped before its facts are fetched. | aef181e | Row sets were 12.5% of the time; they and the sieve were then 11.4% of a smaller total. The collector no longer traces an answer's values. |
| **`Spot`** evaluates self-contained goals with no table, call site or memo of their own. Steps are flat arrays, and `Value` is a class, so that storing one needs no type check. | aef181e | With the rows above, about 20 ms to 17, in separate runs. |
| **Equal steps of different programs are one object** (`Common`). Members' rules are alike, but their programs are seldom identical. | aef181e | 4 to 12% in each of six warm rounds. |
| **`p` and `not p` make one call**, where rules part ways at them; and a relation that only names another peer's is unfolded (`Aliases`). A certifier is asked once instead of twice, and its "complete" spares the wait for a release. | 9f4ef12 | 7% fewer tuples. Calls to certifiers had been a tenth of the rows and about a seventh of the time. |
| Rows are written as JSON without the generator. | 9f4ef12 | Next to nothing: 2% before and after. |
| The sieve grows by chunks, the reader reuses its row, and a relation that is a list of constants is a set. | f44f4f9 | 19% less allocation, and 6% less time. |
| A query that is one call keeps no table of answers, since the tally sifts them anyway. | 23b8bce | That table was 9% of a profile of the guards, mostly for where-used. |
| A site's reader and writers share the headers' bytes. | 934bfaf | Reading them was 5% of the time on 400 nodes, where batches are tiny. |

**The largest gain was a bug.** A traced table sized its list of vertices exactly, so each new binding copied the list. That was 97% of what `tainted` and
`clean` allocated. The counts of tuples could not show it, and we found it only because the benchmark prints allocation.

## Wrong guesses, and what failed

- **That the set-up for each peer was the cost.** Removing most of its objects left allocation where it was, at 8.1 MB: the first sieve wasted as much in growing.
- **That it was all cache misses.** One audit asked over and over still cost 5 µs a row, against 6.5 for the mix. A pass that touched 32 tasks before readying them gave
  12.1 ms against 11.9, and groups of 64 gave 12.0 against 12.0. Neither was kept.
- **That allocation was.** Fresh memory costs 0.35 ms a megabyte here, so all that is left is a fifth of the time. A young generation of 24 MB was slower, not faster.
- The JVM's usual inlining, and the parallel collector, were no faster in single runs.

Rejected by argument:

- **Numbering each site's values.** Most values pass through a site once, so a dictionary would add a miss for each, and save an allocation that costs less.
- **Keeping only fingerprints** in the sieve. A collision would drop a row silently.
- **Fusing a call with its offer.** The profile bounds the gain at 8% of a worker. It would need a new kind of entry, and a second path through the rules of access.
- **Dropping the tally's set** where rows can't repeat. They can: a sequel may be taken on one path and declined on another, and a second attempt repeats everything.

## What bounds it now

Reading facts is 28% of the time, the sieves 9%, taking in batches 11%, and sending answers and calls 12%. Planning each query's own text is 2%. Below that,
no method of the evaluator has more than about 3% to itself. A row is handled at three nodes, and each builds it as objects. Another factor of two would need rows
that stay as bytes from the store to the wire, and so a new interface to both.

A query's own recursion round the ring, with a negation, [still takes](negation.md#figures) a round trip for each step. That is waiting, not CPU, and nothing here touches it.
