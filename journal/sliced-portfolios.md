# A portfolio larger than the memory

Ranges have been replaced by [tables that outgrow the heap](paged-tables.md).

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

## Sharing the night with the day's audits

On [100 machines](pulled-walks-on-100-machines.md), all 400 portfolios were asked at once beside 50 audits a second.

| | audits refused | their median wait, s |
|---|---|---|
| the earlier admission control | 59% | 0.8 to 6, in the periods when half were served |
| booking, with long work in the last lane | 87%, and all after the first 30 s | |
| **the same, with `BulkBudget`** | 7% in the first 135 s, nearly all while one slow supplier was full, and none in the next 300 s | 0.4 to 1.1 |

Pacing made the portfolios take 749 s, where they had taken 377.
The simulation had refused none with the lane alone. It has one long query a node, and no network stack. On real machines the frames filled each core before any lane saw them, and rounds broke into ever smaller visits: in two minutes the parts done each second fell to a third, at the same rate of frames.

Admitting fewer portfolios would not have done: eleven at once already kept some suppliers 80% busy. So each origin sends such calls at a fixed rate, which asks of the consortium about a quarter of the core that it brings.
The limit starts only when over 16 nodes average 60% load, which one query can't cause, and it ends two minutes before the deadline. We did not try a rate that adapts.

## What is left

`where-used` walks from all of a member's assemblies, and `why` works out the whole form again. Both still end with `limit` if that does not fit.
