# Neo4j as a rival, and comparing in minutes

## The problem

PostgreSQL is what a consortium would most likely use, but it is not the fastest thing that can walk a graph. An embedded Neo4j was as fast as Peerlog on
another workload, so a claim about speed should be made against it too.

## Giving Neo4j its best chance

We chose for Neo4j wherever a modeller would have a choice:

- A part's certificate, approval and waiver are properties of its node, so its status costs no further hop. The status is still worked out at each query,
  from the expiry dates and the standards that the maker accepts.
- An accepted substitute is an edge straight from the assembly. Peerlog and PostgreSQL join two relations to find it.
- The query is `MATCH (:Part {id: $subject})-[:USES*1..]->(p) WITH DISTINCT p RETURN ...`, with a unique index on `id`.
- Rows leave by a plain socket, with no Bolt and no TLS. There is no replica, memory tracking is off, and the whole store is in the page cache.

It is the Community edition, which lacks the Enterprise edition's faster Cypher runtimes and its block format. We have not measured those.

Three ways to ask were tried, on 4 million facts and 2 cores of a busy machine, without writes. Each column is one run of 10 or 12 s, with the same audits.

| CPU µs a row | 15 audits/s, new JVM | 45/s | 45/s |
|---|---|---|---|
| **Cypher, a row for each part** | 6.2 | 4.8 | 4.5 |
| Cypher, all rows collected into one list | 6.4 | | |
| A search written by hand against the Java API (last in a2dfa57) | 4.5 | 4.8 | 3.5 |

We kept the Cypher query, because the comparison is between systems that take a declarative question. A hand-written search was up to a quarter cheaper, and a reader
should allow for that.

## The form

Members ask the `upstream` form, so Neo4j gives its eight columns too. Cypher walks and returns each part's certificate and whether it has a bill, and Java words the finding and counts them, which we took to be cheaper than `CASE` over strings but did not compare.
It is spared what only a system without a central copy needs: checking each maker's bill against the walk. It also skips the check that a bill leads to something raw. So the comparison favours it.
In a first run on four shared cores, the form cost Neo4j 5.2 to 6.6 µs a row and the query 5.0, where Peerlog at 71582cc4 took 76 to 81 and 17, on JVMs that were still compiling.

## Checking an answer that has no snapshot

Neo4j reads committed data, so an audit may see some of the writes that are made while it runs and miss others. No one set of versions need explain its rows, and the
usual digest can't be checked. A lock that kept writes out during audits would have made the check exact, but would have slowed Neo4j for our convenience.

So the server says how many writes each peer had committed when the audit began, and how many had begun when it ended. The driver keeps a hash of each row. The checker
searches the graph twice, with the amendments that held throughout and with those that held at any time. Every part of the first search must have exactly one row, no row may
be outside the second, and each status must be one that the part had in that time. With no writes under way this is the exact check. It is a weaker promise than Peerlog's.

## Finding the peak quickly

`bench peak` bisects with trials of 30 s, which takes minutes for each system. `tools/compare` first measures capacity with a fixed number of clients, and then tries open-loop
rates downward from 95% of it. Starting from the capacity also guards against a fault of short trials: a system can hold p99 ≤ 1 s for 5 s at a rate a fifth above its capacity, just by queueing.
