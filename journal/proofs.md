# Proofs: one more column

## The problem

An auditor who is told that a part is uncertified will ask why. The derivation is spread over many peers, runs round loops, and passes
through relations that their owners keep private. Ordinary queries must not pay for it, and the fast plans destroy it: a forwarded answer
never meets the peers between its finder and the origin.

## The design

A proof is a second query. `POST /why` fills the row's values into the body, and asks again at the answer's versions.

- **The proof is one more column of each answer**, a tree packed as bytes (`Proof`). Each rule appends a step to its premises' bytes
  (`Premises` plans that, and `Citations` does it). So termination, failover, budgets and exports are those of any query.
- **The first derivation wins.** Tables compare rows without that column. A proof is built only from proofs that are already whole, so it is
  finite on any loop, and the tables end as they would without it. It is a proof, and not always the shortest.
- **Nothing is forwarded or generalized while proving,** since each peer on the path must add its step. That is affordable because the row
  binds every column, and a fully bound call has at most one answer. Variables that the row lacks (`_X`) are found first, by an ordinary query,
  and so are [those of the query's own rules](bugs/B1640-querys-rule-proves-every-answer.md).
- **A step is withheld where it is made.** A call from the origin is `DIRECT`, and may show what the asker could read. Any other is `RELAYED`,
  and may show only what is exported to all. The callee decides which it is, from who is calling.
- The search stops at the first proof. A 404 needs the whole search to complete.

The alternative was for each answer to carry a reference to its derivation, and for the origin to fetch the steps afterwards. It was
**rejected by argument, and not built.** It would avoid copying, and let each peer speak to the origin directly. But it needs a second
protocol with its own failover, tables that outlive their query, and a round trip for each level of a tree that may be 60 deep.

## What it costs

One run at fff04f4: `tools/bench up DIR --nodes 4 --cpus 0-3` (400 peers, 20 million facts), on a shared machine, with JVMs that had answered
three queries. The audit is of `03X-80BRYWMQ` at m125, asked at m184: 47,974 rows, 722 of them on loops. Times are the client's.

| | seconds |
|---|---|
| the audit itself, the third time | 1.0 |
| the proof of the farthest row (69 levels, 10 kB), first and second time | 1.34, 0.94 |
| the proofs of ten rows drawn at random (9 to 12 levels) | 0.12 to 0.53 |
| a row that is not in the answer | 0.19 |

The goal was 2 s.

## How it is checked

`ProofTest` reads the bytes that reach each peer. `tools/simulate --proofs` puts all the claims of a proof to the oracle as one query from
the same asker, which is true only if each is true and readable. It also checks that facts are stored, and that each step has the premises of
one of its relation's rules, by kind and name; it does not unify their arguments. With `RELAYED` planted as `DIRECT`, both fail.

Reading the code for these tests found no leak in proofs, but one beside them. The shortcut that sends an answer to the peer asked next checked
that the answer's own relation was public. A public relation can be derived from one that is exported only to some, so a third peer was sent rows
that it could not have asked for. The simulation could not see it, as it judges only what clients get. `PrivacyTest` does (fixed in 972f24d).

## Limits

- Each step copies its premises, so a chain of thousands of steps is quadratic in bytes ([B1890](bugs/B1890-long-chain-has-no-proof.md)). Shared premises are written out each time, so a proof
  can double at every step; beyond [1 MiB](size-limits.md) it ends as `limit`.
- A call with free columns inside a peer's rule proves every one of its answers, in textbook tables. On a loop that is quadratic.
- An aggregate shows its value, and not the rows behind it.
- A relayed negation or aggregate over another peer's relation is withheld even if that is public, since the caller can't tell.
- A proof is its peers' word. A peer that relays a step could alter it, so [the origin asks each peer for its own](confirmed-proofs.md).
