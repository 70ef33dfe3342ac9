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
