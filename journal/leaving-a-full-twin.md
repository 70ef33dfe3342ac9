# Leaving a full twin

## The problem

A query with minutes kept to its origin's parity, [so that its tokens last](later-nights.md#a-busy-twin-has-the-tokens). [At full size](full-size-with-twins.md) even origins then finished their first night after 368 s at the median, and odd ones after 278.
For a minute, two suppliers were full while the mean machine was 58% idle.

## The options

| option | outcome |
|---|---|
| Draw by load at the start, if nothing is kept | Not built. All portfolios begin together, when no node is full yet |
| Move whenever the usual twin is full | Not built. One portfolio fills a supplier by itself, and would leave its tokens for nothing |
| **Move once a visit has waited for seconds at a full twin, if the other says that it has time to spare** | Chosen. A visit is sized to take a moment, so a long wait is one behind others |
| **and begin the next night there** | Chosen; see below |

`TwinWatch` looks every 3 to 6 s, and less often as the query ages. The twin is asked with the `Poll` that the wire already has, since every frame says how busy its sender is. Origins look at different times, so each sees the load of those that moved before it.
A move is a new attempt, which keeps the walk and its versions, and loses the visits that are out. A query moves between two twins at most once.

`LeftTwins` keeps the list of nodes that were left as one more kept record. So all workers share it, it outlasts a restart, and its loss costs only time.

## Figures

`RelayBenchmark` had 75 portfolios at once on 100 nodes, beside one audit a second. Three suppliers, which asked none, were three times as slow. A patch that was not kept gave its nodes tables of tokens, wrote their kept files, and printed the p90.

```sh
tools/test-java -Xmx3g -Dmodes=true -Dframe=60 -Dpacket=70 -DatMaker=true -Dcertifiers=false -Dvisit=5 -Dprobes=false -Dtwins=true -Dkept=true -Dwrites=0 \
  -Dseed=5113 -Dfacts=100000000 -Dslow=7,12,19 -Dslowness=3 -Dread=150 -Drow=12 org.peerlog.datalog.engine.RelayBenchmark 100 \
  2,40,0,0,200,100,72 night,75 1,40,0,0,200,100,72 night,75 1,40,0,0,200,30,73
```

| median; p90; last, s | seed 5113 | 8087 | 2699 |
|---|---|---|---|
| a first night, by parity | 53; 69; 122 | 43; 50; 73 | 61; 86; 134 |
| **with moves** | 44; 55; 67 | 34; 39; 45 | 51; 66; 80 |
| the next night, by parity | 1.7; 4.1; 11.9 | 1.8; 3.4; 11.8 | 1.9; 4.3; 12.5 |
| after moves that were forgotten, on a slightly earlier build | 2.8; 10.7; 20.5 | 2.2; 6.9; 12.9 | 2.2; 11.1; 15.4 |
| **after moves that were kept** | 1.9; 4.1; 12.0 | 1.8; 3.7; 11.9 | 2.0; 4.8; 12.7 |
| tokens that the next night missed, in thousands: by parity; forgotten; kept | 6; 77; 27 | 3; 20; 9 | 4; 33; 26 |

A next night confirms 8 or 9 million records. [The raw lines](results/leaving-a-full-twin.txt) have the rest. No constant was tuned on any seed. **But we chose the cost of a read,** which is twelve times [the earlier model's](first-night.md), so that these small portfolios wait at a supplier for seconds, as we take the real ones to have done.
With a read of 24 µs the night lasts 30 s, and the rule gave little: the last ended after 28 s against 30, and the median after 16.4 against 15.7. Where the slow nodes asked too, they were still last: 47 s against 53, and 123 against 133. Nothing was measured on real machines.

**We guessed that moves need no memory,** since the next night would move again if it had to. It did not wait long enough at one visit, and had the slow twin work the records out.

## What it costs

- A new attempt asks for mappings again: 14,000 frames became 21,000 in one run, and 98,000 became 119,000 in another.
- The audits beside it were about the same in one of those runs. In the other their median went from 0.60 to 0.70 s, and their p99 from 8.4 to 5.4.
- One odd night moves an asker for good, until its new twin is full in turn.

## Tests

`FullTwinTest` has the rule's cases. `tools/simulate --twins --far` runs it amid faults; 4,000 seeds passed on an earlier form and 2,000 on the last, a quarter of them with a liar. About one seed in twenty has a move.

Those runs added 40 ms to each hop, since two seeds had failed at 100. [The faults were the judge's](bugs/B3922-judge-assumed-a-quick-network.md), and it is 100 again.
