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
