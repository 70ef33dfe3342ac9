# A primary that stops makes one replica whole

`replication.Retirement` has the rule.

## The problem

A primary of three that started waited for both replicas, since its disk may be old and either may have the last write. So a planned restart while one replica was down stopped the peer, where two copies would have served ([B640](bugs/B640-two-of-three-copies-serve-nothing.md)).

## The options

| option | outcome |
|---|---|
| Believe the node's own note after an orderly stop | Not built. A snapshot of that one machine would lose writes. |
| Tell the last replica that it is the only one, as soon as the other is left out | Not built. It covers a crash too. But if that replica then dies and the other returns, writes wait, which breaks P114. |
| The same, and let the primary take that back in its own note | Not built. It is the first option again, for a snapshot from that time. |
| **Tell one replica so as the process ends** | Chosen. No write follows, so it costs nothing. |

The replica believes it only if it has the primary's whole log and shows its last version. It keeps that in memory, and answers alone meanwhile.
A primary that starts opens its epoch with a whole replica first, which so learns that it may be skipped again. It goes on with that one alone only if its own node has served under this placement.

The tokens follow: the primary begins with one list, and sends the absent replica none until it has seen that one's.

## What was wrong at first

It passed every simulation, and did nothing on real nodes. A node closes its links before its copies, so no last word had ever been delivered. These primaries now close first.

An idle primary could choose a replica that had gone silent. It now asks both first ([B1473](bugs/B1473-primary-retires-to-a-silent-replica.md)).

## What it costs

Wire version 18. A node with such a primary closes its links up to 1.5 s later. If the chosen replica restarts too, the primary waits for both.
A replica's host can claim to be whole, as it can with two copies. That matters only if the primary's whole machine has gone back.
