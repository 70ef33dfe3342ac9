# A portfolio larger than the memory

## The problem

The night's target is 5,000 products for each member. The form had been timed only on 5,000 small products with 100,000 parts between them.
With the main job's mix of sizes, 1,250 products need 3.7 million facts, or about 1.2 million parts, so 5,000 need about five million. An origin with a 2 GiB heap holds a few million, if it does nothing else. Such a member got `limit` every night.

## The options

Only the last was built.

| option | outcome |
|---|---|
| Spill the parts and bills to disk | The page cache of a 4 GiB machine is already too small for its facts, and climbing bills reads at random. Each supplier would still hold its share of 400 such walks. |
| Let the client ask for some products at a time | Every client would need the logic, and one night would be many signed records at different versions. |
| Always cut into slices of so many products | Products differ a thousandfold in size, and a portfolio that fits would walk its shared parts again for nothing. |
| **Ask for all, and cut into ranges of names only on `limit`** | A portfolio that fits costs what it did. One that does not wastes a quarter of the memory's worth of parts, or a few times that. |

Ranges need no list of products in the query, and no complete list at all: the first and last are open, so a name that the failed query had not yet seen is still in one.
A range that is too large is cut to an eighth. After one that fits, the next is sized to fill half the room. Each is asked as of the versions that earlier verdicts gave, and one that is refused is asked again until the deadline.

A peer that the abandoned query had reached, but whose reply had not come, is not in its verdict. It is read as of the first slice that reaches it. Either way the answer rests on one version of each peer, which has every write acknowledged before the request.

`LargePortfolioTest` rewrites a shared part's certificate throughout, and fails if the versions are not passed on.

## What is left

`where-used` walks from all of a member's assemblies, and `why` works out the whole form again. Both still end with `limit` if that does not fit.
