# Tickets for paths

[Verified paths](verified-paths.md) has the first design, and why a query checks a chain and does not remember its answers.

## The problem

Paths gave real members nothing. A link's id let its holder start that link for ever ([B71](bugs/B71-link-id-gets-round-a-mode.md)), sweeps sent out keys that nobody had asked about ([B70](bugs/B70-walk-dumps-keys-under-a-mode.md)),
and the origin chose which links to start for another peer's call ([B133](bugs/B133-origin-starts-links-for-others.md)). Each was mended by leaving something off paths: relations with modes, carried columns, and calls that answer to another node.
The standard rules have modes, so the `upstream` form had a p99 of 3.1 s at 40 ms. Paths and their idle walks also took a tenth of a node.

## The cryptography

It is all in `engine.path.Tickets`, and uses the JDK's HMAC-SHA-256 and AES-128-GCM. `H(key, …)` is that HMAC.

| | made as | who has it |
|---|---|---|
| a node's secret `S` | `H(node secret, "paths")`. The node secret comes from its private key by HKDF | that node |
| a link's id and key `K` | bytes 0 to 7, and 8 to 23, of `H(S, peer, goal, binding)` | The id: anybody on or above the chain. The key: the link's two copies, and each node that has sent its primary a mapping's visit with that very binding |
| a ticket | `H(K, attempt, site, node, period)`. Bytes 0 to 15 are the **reply key**, and the rest are two 64-bit **proofs** | The site of the return address gets the reply key and one proof |

`node` and `site` are those of the call's return address. A site's id is random, and new for each site; 44 bits of it count. `period` is the time of day in units of five minutes.

1. **Hint.** A real call reaches a link. Its site sends the return address the path, the period, and that link's ticket.
2. **Check.** The site of the return address sends each link's node a *letter* with its own site, the period and the ids. A node takes the period only if it is within one of its own.
3. **Reply.** The link is expanded in the query's snapshot. For each successor that it *now* calls, its site issues a ticket from that successor's key. That list is padded, and encrypted under the link's own reply key.
   The nonce is the replying site's random 64-bit id, and a site answers each check once.
4. **Start.** The site of the return address opens the first reply with the hint's ticket, the next with a ticket from the first, and so on. It takes a reply only from the node that the route gives for that link.
   A start has the proof, and must come from the node that the ticket was issued for.

A letter between two nodes, neither of which is the origin, is [sealed](sorting-office.md) for its addressee, under a context that no batch has. Letters to and from the origin rest on TLS.

**The claim:** whoever has a link's key knew its binding, and the relation is exported to all, so it could have made the call itself. Whoever has a ticket was given it by such a caller, which makes that call in this attempt's snapshot.
So paths give no answer and no binding that the query would not have been given anyway.

| attack | why it fails |
|---|---|
| Keep an id, and start it later (B71) | There is no ticket. The reply does not open, and its length depends only on the last mapping |
| Keep a ticket, and repeat the attempt's id | The period has passed after at most 15 minutes. Within that time `as_of` gives the same |
| Check a kept id, so that the link sends its new key to you as its supplier | Only a real call or a valid start has a link mapped again |
| Have keys sent out that you can't name (B70) | There are no sweeps. A mapping starts from a binding that its asker gave, and must fit the modes |
| As the origin, give another peer's call the answers of other links (B133) | The origin starts nothing, and can neither read nor forge the letters |
| Learn a sealed call's binding, by starting it as if it were also an answer | That takes the second proof, which a caller gives only if it does answer with those arguments |
| Put a peer that was only checked into the verdict | The origin has each version from the peer's own node, and adopts it only when a site says that it has followed that peer's reply. A site that lies could as well have called the peer |

**What still shows.** Ids are stable pseudonyms. A path names the peers that were on the chain when it was mapped, so it expires with `store.retention`. A kept id shows that the link is still remembered, its number of successors rounded up to four, and how long its check takes.
For up to 15 minutes, a ticket outlives a `forget` of the versions that led to it.

## What we took from the design that was proposed, and what we changed

We took tickets, learning from real calls alone, and the removal of sweeps, walks and the opt-in.

- **Tickets alone do not mend B133.** All of a link's callers share its key, and an origin can become one by having a binding that it knows mapped. It can then make that link's ticket for any address, and forge its reply.
  So the site of the return address opens the replies itself, and they are sealed between the nodes. The origin's own calls are no special case.
  At first we kept the replies outside the ledger, as checks are. The simulation found, within 16 seeds, verdicts given while the starts that a late reply had caused were still on their way. So the replies' last leg is in the ledger.
- **One mechanism serves open and sealed calls.** We weighed letting a reply give the origin a [pulled walk](pulled-walks.md)'s next open calls. Its length would then depend on the bindings, and sealed calls would still need starts.
  In its place a started link reports its own binding if the proof allows, and the origin then drops the open call to it. The second call runs with the start, which saves a round.
- **The origin does not learn the paths,** although it sees the chain of a pulled walk. Each of 400 origins would have to meet each loop, and one that taught others could write itself into their paths.
- **Calls carry no count of tail hops.** A message's hops are free, and a mapping that finds no long chain keeps nothing.
- **Checks do not use the ordinary tables.** Those are in the ledger, and a peer that is only checked must never be awaited or blamed.
- **Running ahead** was rejected for the design's own reason: a stale id would cause real work, whose size shows.

## Learning

From its 18th hop, at every fourth, a site asks for mappings of up to eight calls that got no hint. A subgoal becomes a link if four calls between peers follow one another below it, and gets a path if twelve do.
A link that has a new call in place of a successor is mapped again by the first query that reaches it, at most once a second. One that only lacks a successor is mapped again by one query in 16, since a write may soon mend the loop.
A call that is on no chain costs one hash, and one word of a Bloom filter.

## Local recursion

A rule that called a recursive helper counted as resting on another peer's word, so it dropped the query's second call and was on no path. Now only a call that can leave the peer counts.
At first only checks solved such a helper on the stack. The starts then went to the pulled walk while the real calls stayed in the tables, and neither saw the other as a repeat: a loop of 24 took 32 steps, against 28 with no path.
So the `Evaluator` itself solves the helper, and tables, checks and walks all see the same calls.

## Figures

Each is one run, on four cores of a machine whose load was over twice its cores.

**Shapes of rules.** Ten nodes behind proxies, and a loop of 40 peers. The figure is the median wait in round trips of 40 ms. The first column is the designer's run of 8997f7a2.

| shape | before | tickets | and local recursion, records and dossiers |
|---|---|---|---|
| tail calls alone; with a second call | 3.7; 3.8 | 3.9; 4.4 | 3.9; 5.6 |
| a mode; a carried column | 21.9; 21.9 | 3.8; 3.8 | 4.1; 4.0 |
| a recursive helper at one peer in eight; with a second call | 21.9; 24.5 | 22.6; 22.4 | 4.1; 4.7 |
| five links replaced, one query ago | 13.1, or 3.7 by luck | 3.8 | 4.0 |
| another peer joins the answers | 22.9 | 6.5 | 6.0 |
| `upstream`; `quantities` | 23.1; 42.8 | 6.2; 43.7 | 5.5; 5.5 |

A query with a second call now takes either 4.5 or 5.5 round trips. [The extra ones](wide-area.md#what-each-change-gained) were traced later.

**The form on Keelworks, scaled down:** 400 peers on 8 nodes, 4 million facts, seed 4107, which we had not tuned on; 100 writes and 10 audits a second, 40 ms, default settings. No answer was wrong, and none of these runs had a refusal.
Cells are p50 / p90 / p99 in ms. A p99 rests on three to six audits. *Cold* is the first 30 s after 15 s of small audits, and the JVMs were still compiling, so it overstates what the loops cost. *Learnt* is 45 s, after 30 s more at 20 audits a second.

| | cold | learnt | learnt, with 10 ms of jitter and 0.5% loss |
|---|---|---|---|
| standard rules | 515 / 3,164 / 6,226 | 169 / 306 / 640 | 222 / 386 / 670 |
| a third with rules of their own | 818 / 4,512 / 8,743 | 215 / 352 / 669 | not run |
| thousands of loops, which writes break and mend | 386 / 2,884 / 6,269 | 157 / 426 / **1,404** | 224 / 616 / **1,359** |
| the same, on a new system that was taught by four minutes at 25 audits a second | | 181 / 425 / 833 | 256 / 573 / 958 |

**Thousands of loops miss the goal after 900 audits, and meet it after 6,000.** Those four minutes themselves, from cold, had a p99 of 14 s and 31 refusals. Subjects repeat in these runs; none asked only new ones.
The last two rows have the change for dense graphs below, and the others are from before it.

Members' own rules, all together, added 13% to the tuples, 7% to the messages and about one round trip to the median. They were not measured one by one. Builds shared the cores during those runs.
With 8 nodes a query uses four, so a quarter of a loop's calls cross no link, and nothing is relayed.

## A dense graph

Once the standard rules were on paths, an audit inside the braid of 20,000 parts cost 10 µs a part where it had cost 1.6. About half of its links were checked, to go from 23 hops to 17.
A site now takes no more hints once the replies show more than one and a half successors a link, a link that forks uses up more of its site's allowance, and a site with none left looks no link up.
In a test's graph that took the checks from 1,619 of a node's 2,000 links to under 500.

The guard's form on the braid has a median of 133 ms with that change, 259 ms without it, and 101 ms with no paths at all (4 nodes, 60 peers, loopback; the fifth pass of 30, one run each). **So paths still cost it a third more.**
Each of its links also keeps a full path, and `data/paths` was 23 to 27 MB at each node. Links that fork could keep no path, but a long chain with two sources at each step would then lose its own.
