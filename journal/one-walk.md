# One walk for the cold audit and the night

## The problem

At full size a cold audit takes about 1,100 frames, against a floor of 250, and a third of new audits were refused at 200 a second. No nightly portfolio finished: ranges walk the shared parts four or five times.
[The run](pulled-walks-at-full-size.md) has the figures. Both cures rewrite the walk, so they were designed together, on this page, before either was built.

## The design

**One exchange.** The origin sends a *visit* to a node, and gets one reply.

| the visit has | the reply has |
|---|---|
| the query, its asker, its day, and the time left | |
| the versions that the origin has of that node's peers | the version of each peer that was read, and the witnesses' notes |
| the walk's shape, and calls | a *record* for each subgoal that was run; the calls that were not, and why |
| links of paths to check | their replies, each locked under its ticket |
| the origin's queries that are over | the *credit*: how many calls the next visit may have |

A record is all that a walk needs of one subgoal: its calls, and the answers of the query's second call. It is one run of bytes, the same at both copies and in every query, so it can be cached, kept and confirmed as a unit.

The node keeps only the query's first version of each peer. Anything else that it keeps between visits is a cache, whose loss costs time. The walk is over when no visit is out and no call is due.
A subgoal that has no record goes to today's tables, with their sites and ledger.

**One table at the origin.** Each subgoal is numbered once. Flat arrays by that number hold what the walk knows of it, and are the judge's input. They lie in memory for a small audit, and in mapped files for a large one. ([Pages were built instead](paged-tables.md).)
The engine knows records and calls, and nothing of parts.

**Two paces.** An audit goes in rounds, and a node follows calls among its own peers. A long walk has one queue and one visit out for each node, as large as that node's credit.

**Kept records are a source of records, beside the network.** A store on the origin's disk maps a subgoal to its last record and that record's token. A record enters the query's table only when its maker has given or confirmed it in this query.
We chose not to make the store the query's own table: many queries share the store, each at other versions, and the invariant then has one place to hold.

## The order of work

1. Loops are found by probes. Without direct calls an unknown loop is twice as slow, so this comes first.
2. Visits, the table, and credits. Ranges go.
3. Tokens and confirmations, on the finished exchange. Twins and hedges.

## What the models rejected

These figures are modelled, for 400 one-core machines at 200 audits a second.

| idea | result | why not |
|---|---|---|
| A closure hint for every part | The only design under one second | 29 GB on a mean node, and one write stales all hints above it |
| No barrier between rounds | 985 frames against 772 | Visits stop merging |
| Relays | A third of the packets, at twice the median wait | A relay learns who supplies whom |
| Stored dossiers | 2 µs for a miss of 7 | They depend on the day and the rules. Overlapping the disk reads gains most of it |
| Subscriptions in place of confirmations | 0.7 GB a night against 14 | Answers would rest on state that must survive failover and restores |
