# Admission: refuse whole queries, on a signal from the whole path

## The problem

The promise is that overload refuses new queries and never makes admitted ones late. The bottleneck is usually somebody else's hub,
several hops away, and the load comes through hundreds of origins that each look idle. Yet 2,000 audits at once must mostly be let in.
So a burst and a lasting overload, which look alike for their first seconds, need opposite answers.

## The signal

| option | why not, or why |
|---|---|
| the origin's own queue | It is empty when the hub is the trouble. |
| each node's queue delay, in heartbeats (the first design) | There are no heartbeats (see [failure-detection.md](failure-detection.md)). And an audit meets some 200 nodes, so the worst of them is nearly always having a bad moment. A hub that is crossed twice can also afford far more delay than nodes on a 60-hop loop. |
| a query's elapsed time, as concurrency-limit libraries use | Answers range from 10 rows to a million, and 60 hops at 40 ms take over a second with no load at all. |
| **time spent in queues, along the query's longest chain of messages** | It is exactly the part of the wait that load adds. It rides beside the hop count (`Trail`), at a byte or two a frame. |

These were weighed by argument. Only the last was built.

## The control

Each origin keeps a congestion `Window`, as TCP does. It shrinks when a query reports more queueing than an eighth of its time (at
most a second), and can go below one query by pausing between them. In front of it is a `Lobby`. A query that finds no room waits there
unstarted, so it can still be refused honestly, for up to 55% of its time. Once a wait of a second or more has been in vain, the
load is taken to be lasting, and newcomers wait only 100 ms. Auditors take turns.

## What went wrong

All of these are single runs of `tools/bench run --deadline 10` with 400 peers, 20 million facts and 12 nodes on 16 cores of a busy machine.
[docs/performance.md](../docs/performance.md) and [docs/scale.md](../docs/scale.md) have the figures that count.

**The guarantee swallowed the window.** So that one auditor's long queries could not starve the rest, anyone could run two queries while
all was calm. With 400 auditors that is 800 queries before any feedback. Warm nodes survived it, and cold ones did not:

| 300 audits/s for 15 s, on JVMs just started | complete | refused | admitted, and late |
|---|---|---|---|
| two each, for everyone (af1e0e8) | 170 | 3,834 | **432** |
| only while few auditors are running | 330 | 4,067 | 10 |

Ten are still late, because a cold JVM takes about a second of CPU for an audit, and even the first window is too much for that.
Once warm, af1e0e8 had none late of 2,566 admitted at 700 a second, and 1 of 2,437 at 2,000 a second.

**Patience was too short for a burst.** At first a query waited for 40% of its time. On those 16 cores, 2,000 at once had 992 refused after 4 s,
though none that was admitted was late. No policy fits 170 CPU-seconds into 4 s there. Longer patience admits more of a burst, and leaves a
large query that starts last less time, so 55% is a compromise and not a measured optimum.

## Known limits

- Feedback comes with verdicts, so it lags by a query's length. The window bounds what can be admitted meanwhile.
- A query's size is not known when it is admitted. One of a million rows can miss a deadline under overload that it would have met alone.
- Time in a socket's buffer, or lost to a starved I/O thread, is not seen as queueing.
