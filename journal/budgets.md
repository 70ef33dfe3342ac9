# Budgets: no request stops a node

## The problem

A review found that one auditor's query of 53 KB killed both nodes of another member, the second through failover. So did large values in rows,
bindings, aggregates, proofs, CSV fields and programs, slow readers, a write of 15 MB with 12 indexes, and two `explain` requests. Even an innocent join
of a 30 KB note with 60,000 parts ended in `OutOfMemoryError`. A query with a deadline of 2 s kept a worker planning for 40 s, and one token's idle connections locked everyone out.

There were limits, but each counted one kind of thing (rows, tasks, plans, bodies) after it had been made, and none knew whose it was.

## Memory: one budget

Every piece of work has a `MemoryAccount`, and reserves bytes before it allocates them. Accounts belong to a token's name, and names to a member.
We considered three ways to divide the budget. We built only the last, so the reasons below are arguments and not measurements.

| way | why not, or why |
|---|---|
| A fixed share for each member | With 400 members a share is under 1 MB, and one large audit could not use an idle node |
| Each party may hold a multiple of what is still free, as switches share buffers | Nothing is ever taken back. Three tokens that each hold their allowance leave the rest of their member about 1% |
| **Anyone may take what is free, and when it runs out the largest holder is revoked** | An idle node is fully usable, and the one who caused a shortage pays for it |

A revoked query needs a moment to end, on its own thread. So revoking starts at three quarters of the budget, and the last quarter serves everyone else meanwhile.
The member that filled the node may use only half of that quarter.

The budget replaced the separate limits on bodies, on unread answers and on each query's tables. Three limits stay beside it:

- **Frames that wait for a worker** keep their own quota. The only way to refuse a frame is to drop its link, which would restart everyone's queries.
- **A program** lives as long as it is installed, and not as long as a request. It may take 8 MiB once read.
- **A write** is reserved at the primary, but the replica can't refuse it. So one write, with all its indexes, may need at most a fifth of the heap.

## Long texts are kept once

This was later removed, in favour of [limits on sizes](size-limits.md).

Charging the 30 KB note honestly turns the crash into `limit`, since the answer is 1.8 GB. But that join is a reasonable thing to ask. So tables of answers
and frames keep each long value once (`LongValues`), and the `Spool` of unsent lines holds one copy of each long text, which it sends once for each row.
Such an answer can be terabytes long, so it is cut at its deadline, which an ordinary slow reader's is not.

## Time: fuel for parsing and planning

The engine asks for a plan in the middle of a step, and can't pause there. We could have made the planner resumable, or planned on another thread and restarted
the attempt. Instead, a query of over 1,024 characters has all its plans made before it reaches the engine. That work calls `Fuel.spend`, which gives up the
processor every 4 ms, and throws when the deadline passes, the client hangs up or memory runs out. Turns go round the members, and then round each member's tokens.
Plans of a peer's own rules are still made on the worker. There, spending ends the slice early, and about 0.2 s of it in one slice ends the query with `limit`.

The map of plans used to be cleared at 10,000 entries, which gave running queries a second table for the same goal. It is now bounded in bytes, and what it drops is kept
weakly, so a goal has the same plan for as long as any query holds it.

Hashes of values, goals and binding patterns depend on a secret of the process, so keys can't be chosen to collide.

## Time: workers and admission

With memory mended, no node died, but a well-behaved client's p99 was 4.5 s and it was refused often. Its sites queued behind dozens of the attacker's, and the attacker's
reports of those queues shut the origin's admission window for everyone. Two changes followed. A worker gives heavy tokens a queue of their own, with a third of the fuel.
And a token whose queries meet no queue may start two of them outside a window that another token's costly queries have shrunk.

## Connections and handshakes

A connection is counted from the moment it is accepted. When there is no room, whoever has the most loses one. Client TLS now uses BoringSSL, like the links.
With 200 clients each opening a connection for every request, the process spent 0.9 ms of CPU on each, against 10.8 ms with the JDK's TLS (after 15 s, on a busy machine).
Handshakes are paced, and addresses take turns: during that flood, a request from another address took at most 76 ms once the first five seconds were past.

## Figures

`tools/abuse` with two attackers, on three nodes with heaps of 512 MiB. The nodes, the attackers and the well-behaved client shared **four cores** of a busy machine.
Each line is one run of 2 to 4 minutes. Alone, the client's audit of 5,460 rows had a p50 of 23 ms and a p99 of 31 to 40 ms.

| code | nodes that died | p50 (ms) | p99 (ms) | times its p99 when alone |
|---|---|---|---|---|
| budgets only | 1 | 31 | 1,897 | 54 |
| with that death mended, and fuel for long texts | 0 | 33 | 4,894 | 122 |
| with admission steered by standing queues | 0 | 30 | 4,502 | 133 |
| with a queue for heavy tokens, and broad exemptions | 0 | 24 | 438 | 12 |
| with the narrower exemptions that we kept, on another seed | 0 | 32 | 736 | 24 |

**The goal was 3 times, and these runs miss it.** We did not separate the causes. The attackers alone could fill the four cores. Each node also paused for
garbage collection for 4 to 11% of the run, with dozens of pauses of 50 to 300 ms, and that alone passes the goal's 100 ms.

### The run of thirty minutes

Someone who wrote none of it ran `tools/abuse` at 0083514, with its default settings, on an idle machine of eight cores. **It failed: two of the three nodes ran out of heap,**
after about 10 and 11 minutes of the attack. A run with six attackers then killed a node in two minutes, and its heap dump had one array of 264 MB. A text of 4 MB in every column of a call
to a peer on the same node had been encoded as the key of a lookup, which no account paid for. The first two deaths left no dump, so we can't be sure that they had this cause.
Lookups are now charged for their keys (2154c47). `--only wide-call --seconds 45` killed a node before that change, and did not after it.

| at 2154c47, on eight cores | nodes that died | 429s for the well-behaved client | p50 (ms) | p99 (ms) | times its p99 when alone |
|---|---|---|---|---|---|
| `--alone 15 --seconds 360` | 0 | 51 in 3,600 audits | 24 | 1,358 | 48 |
| `--alone 1 --seconds 280 --attackers 6 --seed 2` | 0 | 308 in 2,800 | 88 | 4,945 | 67, from only ten audits alone |

**The full thirty minutes have not been repeated since the fix,** and the goal for p99 is still missed. Over 1% of the audits were refused, and each refusal costs a wait of a second, so refusals alone set the p99.

## What we got wrong

- Keeping long values once made a row cheap to store and dear to read. One task kept the rows that it had read, uncharged, and the fuzzer killed a node with it in a minute.
- We took reading a token to be quick. One text of millions of non-ASCII characters is the likely cause of a reply that came 11 s late, so the lexer now spends fuel inside a token.
- The first exemptions applied whenever a token's queries had met no queue. They did best against attackers, but in the simulation of an overload from 400 origins,
  hundreds of admitted queries ended late. So they now need another token to be running several costly queries at once. The price is that a few audits of the well-behaved client
  still get 429 just after some volleys. Keeping exemptions open for five seconds after such a token's last report did not help (14 refusals in 1,800 audits, and a p99 of 1,013 ms), so we left it out.

## Still open

[Limits on sizes](size-limits.md) came next. That entry has the later runs, and a likely cause for the 3.2 GiB that the failed run's surviving node had resident.

- Nothing limits the rate of cheap requests, which share the HTTP threads.
