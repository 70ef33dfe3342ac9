# B310: one token's large batches pass for an overload of the link, and get others refused

- Status: mended
- Promises: P52, P54
- Tests: LoadMonitorTest, CrowdTest

## How it showed

`AbuseIT` failed now and then: 3 of its honest client's 450 audits got 429 within a second, during the volleys `bindings`, `recursion` and `member-replication`. That was put down to [B122](B122-small-origins-refuse-a-light-load.md), untraced.

## Cause

We built a copy that logged each refusal with its rule. `AbuseIT` itself then passed 12 times of 12 on a busy machine, on four cores and on two. With only those three kinds, and its two attackers, 4 runs of 9 (60 or 75 s each) refused honest audits.

In three of the four the rule was the forecast, at its cap of 3 s, while no run queue had a backlog. A `bindings` query sends batches of 1 MB as fast as the link takes them, and so keeps 200 to 900 ms of them in the sockets' buffers.
`LinkDelay` multiplied that by ten and called it the sender's backlog, so the origin refused every query that needed that node.

Our first guess, and that of [the journal of size limits](../size-limits.md), was that the frames waited inside the receiving node. The trace showed under 100 ms there, and the rest in transit.

## Fix

A frame that has waited behind a full batch says nothing about load. Its sender is paced by the link, and would fill it again however many others were refused. `BulkArrivals` is shared by a node's workers, since the batches may all go to another.
A queue of ordinary frames counts as before.

With four attackers, five more honest audits were refused before admission saw them, one of them while its event loop was refusing a crowd. We did not trace the other four. By its rule, `Crowd` refused a token with three late queries in a small volley from two others.
Up to eight senders may now have eight late queries each. Senders are also told apart by 4,096 hashes, since among 256 an honest token would now and then share one with an attacker.

## Before and after

`tools/abuse --only bindings,member-replication --alone 2 --seconds 40`, the two builds in turn, on four cores at low priority of a machine with a load of 37 to 153. Honest audits refused, of 400:

| seed | 3 | 14 | 21 | 22 | 23 | 24 |
|---|---|---|---|---|---|---|
| before | 5 | 4 | 6 | 0 | 19 | 2 |
| after | 0 | 0 | 0 | 0 | 16 | 0 |

Before, the forecast refused 18 of them. After, it refused none.

## What is left

- On seed 23, a volley under two tokens came while the honest audits were taking 2 to 3 s each, and hardly any query was finishing. `Pace` then refused 16, as it is meant to when nothing shows that admitted work will end.
  Counting all of a member's flooding tokens as one would help only a little: by the trace, the honest token's own seven queries had already used up what `Pace` allows by chance. So `AbuseIT` can still fail on a starved machine.
- In the fourth run one node stood still for about 3 s on a machine with a load of 41. The stall was charged to the honest token as its own work, its window shrank, and 16 audits were refused.
- With four attackers, a volley under three tokens made the origin's `Pace` find an overload, and a fourth token with nothing running was refused. That is [B210](B210-flood-under-many-tokens.md).
- A link that is overloaded by many queries of several megabytes each is no longer seen in the forecast. Their tokens' windows still shrink. We did not measure that.

## Test

`LoadMonitorTest.aQueueBehindOneQuerysFullBatchesIsNoBacklog` and `CrowdTest.aTokenWithAFewLateQueriesIsNotRefusedWithASmallVolley` fail without the fix. `AbuseIT` is unchanged.
