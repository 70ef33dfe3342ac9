# Tokens at two copies, and the disclosure log

## Where tokens live

A token must work at both copies, and a revocation must hold at both. These options were reasoned about, not measured.

| option | why not |
|---|---|
| in the peer's replicated log, like facts | writes stop while a copy is down, and an outage is just when one may need to revoke. It would also spend versions |
| signed tokens that need no list | revoking needs the list anyway, and then a stolen disk can mint them |
| the owner tells each node | a node that was down, or comes back with an old disk, lets a revoked token in |
| **a two-phase set at each copy, merged over the link** | chosen |

Tokens are only ever added, and "revoked" only ever set, so merging is a union and order does not matter. Each copy offers its whole set
when it starts and after each change, until the other confirms. One rule closes the hole of the old disk: a copy that has started serves
nothing but its state until it has merged its partner's set. That costs no availability, as it must meet its partner before serving anyway.

The two copies were equals in this. [Now only the primary may change the set](owners-key.md).

The price is that the set never shrinks, and is sent whole: about 80 bytes a token. That suits thousands of tokens, not millions; a member with
more should use JWTs. Secrets are 256 random bits, so SHA-256 is enough, and a slow password hash would only tax every request.

## What the disclosure log costs

The budget is 3% of the main job, at up to 200,000 entries a second on a node. A line of JSON for each, at about 150 bytes, would be
30 MB a second. Instead the worker appends to a block in memory under that peer's lock, spelling each name once for each block; one thread
writes the blocks four times a second, with no sync. A queue of objects to that thread would spare the worker the lock, but not the node the
work, and it is the node's CPU that counts; we did not build it.

- **175 ns and 16 bytes an entry** (141 to 190 ns; `tools/test-java org.peerlog.server.http.EdgeBenchmark`). At 200,000 a second that is 3.5% of one core.
- **About 0.9% of a node's CPU in the main job**, scaled down: 400 peers, 2 million facts, 3 nodes, 40 audits and 1,000 writes a second, at
  1b143d6, on a busy machine. The writing thread took 0.22 s of the node's 34.8 s, and recording was in 5 of 1,722 profile samples.
  The share will rise as the engine gets faster.

We expected the workers' part to be the larger. It was the writer's: with some 267 copies on a node, most blocks are tiny, and the cost is
in system calls.

No sync means that a crash loses the last moment, and entries are made only when a query ends. Writing ahead of each answer would close
that gap, at the price of a disk's latency on every hop. The log is an owner's view of its traffic, not evidence that survives a crash,
and the documentation says so. What it never does is lose entries silently while the process lives: a failing disk leaves a counted gap.
