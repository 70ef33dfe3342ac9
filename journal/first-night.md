# The first night

## The problem

[At full size](where-the-time-goes.md) 2 of 400 portfolios finished in 900 s. About ten one-core suppliers were never idle, and their tunnel took more of the core than their node did.
So the task was to find every frame that a night sends to a full supplier, and that brings no record.

## The model

`RelayBenchmark` gained a night, a cost for each read of facts and each row, and pings. A portfolio is the plain walk of a member's products, so the form's judging is left out. There is no admission, and no disk.

```sh
tools/test-java -Xmx3g -Dmodes=true -Dframe=60 -Dpacket=70 -DatMaker=true -Dcertifiers=false -Dseed=46229 -Dfacts=100000000 \
  -Dread=12 -Dvisit=5 -Dprobes=false -Dslow=21,22,35 org.peerlog.datalog.engine.RelayBenchmark 100 \
  10,40,0,0,200,500,72 5,40,0,0,200,400,72 night,100 5,40,0,0,200,400,72
```

That is 100 portfolios at once on 100 nodes, three of which are eight times as slow, beside 5 audits a second for 80 s. It is a small stand-in: its portfolios are about a fiftieth of the real ones.

## What we changed

| what a full supplier got | why | now |
|---|---|---|
| Pings | An origin pinged each node that owed a reply, again soon after each pong. A full supplier owes one to every origin all night. The run at full size did not sample pings, and we found this by reading | A long walk waits a 32nd of its age between probes, and at most 5 s |
| Mappings | After a few rounds all of a long walk's calls count as deep | Its visits ask for none. Its last 64 calls travel as an audit's do, and may |
| Crumbs | A lane's few calls left after one second | A round lasts until no visit is out. Meanwhile only visits of 1,024 calls leave. Stragglers are left behind after half the walk's age, or a 32nd of its time left |
| Small visits | A busy node gave a quarter of the credit | Only a node whose memory is half full does |
| Probes | They ran beside the night | Five long visits a second slow them to one slice and one frame in half a second |
| Reminders | Each node asked each origin every 10 s whether its query was over | The gap grows with the query's age, up to two minutes |
| Every walk at once, near the deadline | With two minutes left, a long walk became an audit | It keeps its pace. The scheduler still moves it ahead |

Two more changes are for the audits beside it. A long visit's slices are an eighth as long, since its records come from disk.
And all of an engine's long walks share a window of 24,576 calls, or about 2 MB of replies. Before, 200 replies could come at once, and an origin with 4 MB unread works on them out of turn.

## Figures

Each line is one run of the model, on one seed. No constant was tuned on it. Frames include the audits' 160,000 or so. Alone, the audits had a p50 of 0.33 s, a p90 of 0.59 and a p99 of 2.0, which unknown loops set.

| | median; last portfolio, s | visits | pings and pongs | mappings' frames | audits: p50, p90, p99, s |
|---|---|---|---|---|---|
| before | 72; 112 | 252,000 | 106,000 | 442,000 | 0.45, 2.0, 11.8 |
| after | 44; 84 | 198,000 | 38,000 | 52,000 | 0.39, 1.4, 3.5 |
| after, but with the old pings | 69; 108 | 202,000 | 94,000 | 41,000 | 0.41, 1.2, 8.5 |
| with mappings | 45; 82 | 184,000 | 38,000 | 204,000 | 0.41, 1.6, 3.7 |
| with rounds of one second | 40; 82 | 244,000 | 38,000 | 30,000 | 0.40, 1.5, 3.7 |
| with whole slices | 44; 85 | 198,000 | 35,000 | 41,000 | 0.44, 1.4, 5.4 |
| with no window | 43; 81 | 197,000 | 38,000 | 41,000 | 0.39, 1.3, 3.4 |

**Nearly all the gain in time is from the pings.** Longer rounds and no mappings save frames, and no time at this size. The window showed nothing, since these portfolios are too small to fill it, so it is only a bound.
The audits' p99 is 1.7 times its own, and their p90 2.4 times, against a goal of 1.5. The model had no probes, so their pause is tested and not measured. Nothing here has run on many machines.

## Fewer frames by day

"Leaves last" needs to know that a call is a leaf before it is made, and only its maker knows. We tried what an origin can do alone: in a round to 16 nodes or more, a node with few calls sits one round out.
These are 400 audits asked a second time, at 200 a second, on 400 modelled nodes with 8 billion facts.

| who sits out | frames | p50, p90, ms |
|---|---|---|
| nobody | 799 | 328, 492 |
| a node with under 4 calls | 726 | 436, 590 |
| with under 100, unless that is all of them | 750 | 383, 604 |

A tenth of the frames costs a third more wait, so it was not kept. Of the rest, 80 are the ends of queries, which find no visit to ride in when each origin asks seldom.


## The writes to disk

Nodes wrote 0.5 to 0.8 MB a second each, with no writes of facts. The rate had tripled with the build that brought probes, and `data/paths` was written whole every 30 s if one link had changed.
Some 20 MB of links on a node give that rate. We did not trace it. The file now takes at most 16 kB a second, unless it has grown by a quarter. A crash loses more links than before, and probes or queries find those again.

## What we got wrong

- **The first rule for a round did nothing.** When the slow supplier's was the only visit out, its reply left none out for a moment, and ended the round. A round now also lasts while a full lane waits.
- **The first model pinged once in each round trip,** however late the pong was. The old walk then took 1,271 s and the new 261, on twice the facts and four times the audits, and nearly all audits missed in both. Those figures overstate the gain.

## What is left

- **Audits ping too.** A node that keeps many origins' audits waiting for 200 ms gets about five pings a second from each.
- **The mapper still maps a dense graph once.** It could stop where one mapping keeps meeting itself, but probes would then begin there again, unless a link recorded that.
- **A long walk's tail** still takes a round for each step of an unknown loop.
