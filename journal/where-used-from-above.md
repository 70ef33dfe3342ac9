# Where-used from above, and exports that lead only downward

## The problem

With one fastener's number and an auditor's token, a member read all 13,837 lines of a competitor's bills in 1.3 s. `uses` led up from the fastener, and `component` led down again. `uses` was public only because `where-used` walked upward.

That walk was also wrong. It found what members said, and could not see what they had not said. If the supplier between a bolt and an airframe had not loaded its bills, or had left the consortium, the recall was complete and had no airframe.
And its rows showed each assembly's own certificate, so the recall of a revoked part was a page of `certified`.

## Options

| option | why not, or why |
|---|---|
| Keep the upward walk, and have each member report its gaps | It keeps the leak. A gap at any of 400 members would make every recall doubtful. |
| Walk down for one's own products, and upward through members that share | A sharer's airframe is still lost when the supplier below it does not share, and not sharing is the default. |
| Ask every member whether it shares | It needs no list at the asker. But every recall then waits for all 400 members, and tells each who is asking. |
| **Walk down from the catalogue of each covered member** | Taken. It is the audit's own walk with many roots, so every check on bills applies, and a gap marks exactly the assemblies above it. |

Sharing has two sides: the sharer exports `catalogue`, and the asker lists it in `sharer`. If only the asker has acted, the answer is incomplete. If only the sharer has, `covers` does not name it. `uses` stays, for members that want to write upward queries.

An auditor's token reads only exported relations, and the standard text can't know its member's name. So the language gained `.export … to self`. Running forms with the owner's rights was rejected: an operator's saved query could then read anything.

## The portfolio

It is the same walk from the products alone. The origin climbs the fetched bills from each finding to find its products. Carrying the product through `source` as a column would cost products times parts.
A test compares it with each product's own audit on random bills with loops. To agree, a number that is bought from two non-members is judged once for each, since one product may have only the vouched one.

## Which supplier a finding names

A maker's `status` knows the part but not the product, so it named the first supplier in the alphabet. The audit already fetched each line, so the line now carries its supplier and the origin names those that it reached. It takes no more calls.
A non-member's site certificate travels as one more row of `evidence`. A relation that took the supplier's name would have cost a round trip, failed at peers with older rules, and told anyone whom a member buys from.

A member that its buyer lists in `outside` is a finding that nothing closes. Following it would need a second walk, or rules that read the directory, and then `as_of` would not repeat an answer.

## What still shows

A number that is guessed is known. With ten facts for the digits and `concat`, one query tried `K-00000` to `K-99999` and read 500 of 500 products in 1.1 s. A budget of misses for each caller was rejected, since it does nothing where numbers are dense, and a shared fault could fail honest audits.
What would stop it is a secret for each part that travels with a buyer's line, or suppliers that pass on findings and no names. Both change what an audit is. Until then an owner can narrow `source` and `component`, and the documents say so.

`status` reads the lines that name a part, to see whether one is from a non-member. So `facts_read` tells about how many there are. Starting from `outside` instead would hide that, at one lookup for each non-member and part: millions for a real member. No name shows either way.

The product's own row must stay `certified` and `pass` by the interface, so only its `Note` says that it contains findings.

## What a first user found

Five passes that were not earned, each now a test. With no products listed, a part that had lost its bill was no product, and nor was a loop. A recall left out the same number from a distributor. `Hydrax` in `outside` was not known for the member `hydrax`.
A revocation of AS9100 left an EN 9100 certificate standing, and the routine renewal of a site's certificate undid a part's revocation.

## Figures

Six members on two nodes with 2 GiB heaps, four cores shared with other work; 5,000 products, 30,000 parts and 170,000 lines. Three runs each:

| form | seconds | tuples shipped |
|---|---|---|
| `portfolio`, 1,303 findings | 12.5 (cold), 6.4, 5.4 | 627,000 |
| `where-used`, 8,921 assemblies affected | 7.2, 7.4, 7.7 | 636,000 |
| `where-used`, 12 affected | 6.3, 7.8, 6.3 | 636,000 |

The whole command, with a record, while the machine had a load of about 100 on 32 cores, and with no table of products:

| products | `peerlog audit --all`, seconds | `where-used`, seconds |
|---|---|---|
| 10 | 1.8 (cold), 1.0, 1.0 | 1.0, 1.0, 0.8 |
| 5,000 | 18.8 (cold), 7.5, 6.9 | 9.2, 9.9, 9.7 |

In the first runs, 100 products drawn at random had exactly the findings of their own audits. A rare part costs as much as a hub, which is the price of walking from above.

Two mistakes showed only in counts. `not product(_)` inside a relation that was called for each line read 39 million facts; as the first step of an unbound rule, the form reads 1.5 million.
And one more layer of rules under `objection` doubled the form's allocation, because the planner evaluates rules on the spot only up to six deep, and `evidence` was already at six. Two rules were flattened.
With that, the audit of 5,219 uncached parts reads 62,000 facts for 72,000 and allocates 10% more; the plain query allocates 25% more, with the added lookups of `standard` and `site_certificate`.
