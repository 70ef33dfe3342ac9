# The relay at 40 ms, and with loss

## The problem

The [relay](sorting-office.md) sends small batches by way of the origin, in rounds, so that a popular supplier gets one frame in place of dozens. It was tuned at 2 ms. At 40 ms
each relayed step costs 20 ms more than a direct one. And a round waited for its slow nodes up to three times as long as the median node took, plus 20 ms. So one lost packet, in a round
of fewer than 16 nodes, held up everyone else for 100 ms.

## How we measured

`RelayBenchmark` runs the real engine on the Keelworks graph (400 peers, 20 million facts), with a made-up network and clock. There are 100 nodes of one core, but for the six busiest origins, which have four.
A node spends 60 µs on each frame that it sends or receives, and 30 ns on each byte. Those costs are assumptions, so compare the rows and do not trust the absolute figures. A lossy network adds
up to 10 ms of jitter, and holds 0.5% of the frames for 200 ms. Every cell is one run of the same 600 audits, so a p99 rests on six. None of this has been confirmed on real machines. The model has [changed since](verified-paths.md#why-the-model-was-wrong).

## Stragglers

At 100 audits a second and 40 ms, on the lossy network:

| a round leaves when 15 in 16 have replied, or | p50, ms | p99 | frames an audit |
|---|---|---|---|
| at 3 times the median's reply, plus 20 ms (as before) | 833 | 2,739 | 662 |
| at 1.25 times, plus 5 ms | 721 | 2,439 | 691 |
| **at 1.25 times, plus 10 ms** (on a slightly later engine) | 718 | 2,378 | 685 |
| no rounds: the origin passes each batch on at once | 855 | 2,712 | 1,752 |

Without loss the first two are equal (378 ms at the median). At 2 ms and 400 audits a second, a slack of 5 ms took the busiest node from 90% to 95%, and one of 20 ms to 91%, so we took 10.

## Is the detour worth it?

At 40 ms without loss. Each cell is p50 / p99 in ms, and how busy the busiest node was.

| | frames | 10 audits/s | 100 | 400 |
|---|---|---|---|---|
| **relay** | 620 | 367 / 1,626, 2% | 378 / 1,641, 21% | 415 / 1,704, 83% |
| everything directly | 2,260 | 223 / 1,649, 8% | 526 / 2,195, 74% | overloaded |
| directly for the first 3 hops | 870 | | 345 / 1,600, 30% | overloaded (109%) |
| directly for the first 4 hops | 1,260 | | 344 / 1,733, 41% | overloaded (131%) |
| directly unless a site has over 8 batches, or a round saved 40 frames | 1,030 | | 335 / 1,627, 37% | |
| relay only while a round saves a frame for each ms of round trip (cc2c187) | 630 | 366 / 1,626, 2% | 378 / 1,634, 21% | 427 / 1,704, 84% |

We kept the relay as it is. In a nearly idle consortium it costs the median audit about 140 ms, and p99 nothing, since p99 is loops and those go directly already. At 100 audits a second it saves more than that.
Every way of skipping some rounds won 30 to 40 ms at the median, for at least 40% more load on the busiest node.

**A wrong guess:** that a longer round trip should make the origin relay less. The rounds that save few frames are also few, so the threshold changed nothing. It is load, and not distance, that decides whether
the relay pays. An origin could go directly while it sees no load, but direct traffic is what makes the load, so that control could swing. We have not built it.
