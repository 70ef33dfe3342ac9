# Pulled walks on 100 machines

## The question

One machine has shown what a row costs on 12 nodes, and what a frame costs on 40 nodes that share 8 cores and a loopback. It can't hold 20 million facts a node, nor give each node a core of its own and a real network.
So these are left, and they decide what to mend before full size:

1. What does a frame cost when a node has a hundred neighbours and packets of 1,500 bytes? The model gives 3,200 audits a second at 40 µs, and 1,070 at 100.
2. Which nodes fill first: the busiest origins, as the model says, or the hubs? How many probes miss at 20 million facts a node?
3. What is the form's wait at 40 ms, with and without loss, and how soon are loops learnt?
4. Do all members' portfolios finish when they are asked at once?

[Forty machines did not show the fan-out](full-size.md#400-machines-again-from-60-audits-a-second-to-400) before, so we take 100, with 400 peers and 2 billion facts.

## The first run

The build was dec09cb1 with [sliced portfolios](sliced-portfolios.md), trained, with default settings, on seed 8311. Six machines had 4 cores, and 94 had one core and 4 GiB. Members wrote 250 times a second.
The network was a tunnel on the machines' own cores, so a packet cost more than on a real one. Each figure is one run of the form. No answer was wrong. [The raw lines](results/scale/100-machines-pulled-walks.jsonl) have the rest.

| minutes since the first audit | round trip, ms | audits/s | refused | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 0 to 2.5 | 2 | 50 | 30% | 1,978 | |
| 4 | 2 | 100 | 3 of 4,547 | 183 | 1,579 |
| 5 | 2 | 200 | 3.8% | 384 | |
| 6 | 2 | 500 | 57%; 201 a second were served | | |
| 8 | 40 | 50 | none | 339 | 1,847 |

**A frame.** At 200 a second an audit was 600 frames, 500 writes to sockets and 545 kB. It took 135 ms of CPU in the nodes, and 125 more outside them. Sockets and TLS were a fifth of the first.
So a frame and its bytes cost about 130 µs at each end, which is beyond the model's worst case. All code ran about three times slower than on one machine, where it stays in the processor's caches.

**The bound** was the one-core suppliers, at 75 to 80% with the rest stolen by their hosts, while the median node was at 50%. It was not the origins, as the model had it: the form is asked at a product's maker, so no origin has a tenth of the audits.
An origin had two audits a second, so the beat had nothing to share. A fifth to a third of the probes missed, at about 33 µs each.

**The wait at 40 ms.** Audits with no loop had a p99 of 717 ms. Of those with one, 4% of the smallest took over a second, 18% of those with 5,000 to 20,000 rows, and 64% of those with up to 100,000.
This graph has 23,600 loops, and 35,000 audits had not taught them all. Origins took the nodes for idle, and sent hops directly: frames rose from 620 an audit to 1,600, and the wait did not fall.

**The night.** All 400 portfolios, of 1,250 products each, were complete and right in 377 s. But 59% of 50 audits a second beside them were refused.

### What we had not looked for

- On a quarter of the machines an upload was dropped as silent, and two small writes timed out. Busy virtual threads starved the others on one core.
- Six peers' bills were refused, because two of their millions of numbers differed only in where a zero stood.
- Hash indexes were built only once audits came. That filled each core for a minute, some time in the first four, and admission took it for load.

## The second question

Admission has since been replaced by booking, which had met 100 origins only in simulation. Does it hold on real machines, in an overload, a burst, a restart and the night? What did cheaper misses, compressed replies and early indexes gain there?
And would longer beats, at origins or at busy nodes, save enough packets to be worth their wait? The same machines and data answer that.

## The second run

The build was 8add92bb, trained, with numbers that could be changed in running nodes (a68dbc97, on the branch `beat-trials`). The seed and sizes were the same, on other machines. Every load went through.

| what | round trip, ms | audits/s | refused | admitted that missed | served a second |
|---|---|---|---|---|---|
| the first 30 s | 2 | 50 | 34% | **121** | |
| the next 30 s | 2 | 50 | none | none | |
| after 2 minutes | 2 | 200 | 12% | 1 | 175 |
| after 3.5 minutes, for 210 s | 40 | 130 | none of 26,990 | 1 | |
| near the limit | 40 | 250 | 6% | 1 | 224 |
| 3× | 40 | 700 | 65% | 1 of 6,163 | 216 |
| 10×, on new connections | 40 | 2,300 | 91% | **196 of about 4,490** | **179** |
| 2,000 at once, with 10 s | 40 | | 66% | 4 | |

**Longer beats gain nothing.** During the run at 130 a second, each setting had 30 s. The nodes were still compiling, so CPU fell throughout. Compression had cut an audit from 545 kB to 320.

| in order | cores busy | writes to sockets a second | p50, ms |
|---|---|---|---|
| as shipped | 43 | 68,000 | 411 |
| no direct hops, here and in the next four | 41 | 65,000 | 365 |
| a node wakes at most every 5 ms | 39 | 63,000 | 400 |
| an origin's beat has a sixth of the packets | 35 | 58,000 | 345 |
| neither | 37 | 63,000 | 360 |
| a node wakes at most every 10 ms | 35 | 59,000 | 426 |
| as shipped | 41 | 90,000 | 379 |

Direct hops have since been bounded above 16 nodes.

## The third run

All nodes were restarted, untrained, on 15cfdee1 with [paced portfolios](sliced-portfolios.md#sharing-the-night-with-the-days-audits). Audits began 20 s later, at 50 a second and 40 ms. In their first 30 s, 45% were refused, and none in the next 90 s. In that run of 255 s, 192 admitted audits missed.
The night followed, and took 749 s. It also taught the loops: p99 had stayed near 1.7 s through 70,000 audits, and was 946 ms after it. With jitter and loss it was 1,030 ms. At 2 ms, 220 a second had a p99 of 688 ms, and at 280, 3% were refused.

With the largest supplier paused at 150 a second, no answer was incomplete or refused, and the ten seconds around the pause had a p99 of 1,103 ms. 32 audits failed, 31 of them in a handshake that never ended, which we take for those asked at the paused node. The driver then counted a form at the wrong node, so it could not set them apart.

## What this says of full size

An audit there visits about 400 times and not 250, and four times the machines share it. By packets alone that gives about 550 a second, and not 2,000. The 20 larger machines should go to the largest suppliers and their replicas.
