# Fewer frames and bytes for an audit

## The problem

A form of 200 parts took 0.7 ms of CPU when twelve engines shared one thread, and 6 to 14 ms on real nodes. The difference is in the frames: each wakes a thread whose caches are cold.
On 100 machines an audit had 600 frames and 545 kB, and the machines' network stacks took as much CPU as Java did.

The counts below are from `EngineBenchmark`'s loop, extended by the form: 400 peers, 4 million facts, the standard rules, no paths, and 200 audits of 2,587 parts on average. A digest of all rows was equal in every run.

## Narrow rounds

A round visited every node that was due, so a node was visited once for each level of the bill. If it waits while others are visited, their calls join its visit.

| 12 nodes | frames | hops |
|---|---|---|
| before | 111 | 26 |
| no call goes directly | 107 | 23 |
| and the origin's own node goes first, alone | 101 | 26 |
| and three, two, or one node at a time | 92, 84, 74 | 29, 31, 36 |
| one at a time, the fullest first in place of the oldest | 74 | 39 |
| **as built: one in five, while a round has under 32 KiB; thin chains go directly** | **78** | **35** |
| the same with 8 KiB, or 128 | 83, 77 | 32, 36 |
| audits of 209 parts: before, as built | 57, 38 | |

On 100 nodes it gave only 451 to 404, since few calls meet, so it is used up to 16. It also needs a fast network, nodes that are half busy, and a deadline that is far off. It ends 150 ms into an attempt, which bounds what it adds to a wait.

Eight real nodes on four cores gained less than the counts promise, since an audit there has only three other nodes. It was switched on and off inside the running nodes, at 400 small forms a second, with every answer checked.
In four pairs, an audit's CPU went from 6.44, 5.93, 5.90 and 5.85 ms to 6.05, 5.78, 5.81 and 5.39. The compilers were still at work, which favours the later run of a pair, and in all but the third that was the narrow one.

## Compressed replies

A part's name travels up to four times, and its evidence is text. These are the same audits on 100 nodes, with each frame of over 1,400 bytes compressed by itself, and packets of 1,448 bytes.

| | kB an audit | packets |
|---|---|---|
| before | 333 | 588 |
| **LZ4** | **206** (204 as built) | **494** |
| deflate, level 1 | 182 | 478 |
| zstd, level 1 | 177 | 475 |
| a denser dossier, by counting bytes and not built | about 250 | |

451 packets is the floor, with one for each frame. LZ4 has most of the gain, works for any rules, and has a decoder in plain Java for hostile bytes.
Only a walk's entries are compressed, and only between different hosts, since loopback charges nothing for a packet. **Its gain on real machines was not measured.**

A frame's length now depends on how alike its entries are. Someone who sees the packets, and can also put part numbers into another member's audit, might so test guesses at a node's numbers. Tags and sealed batches are outside the compressed bytes.

## Left alone

`Finish` is 37 of those 451 frames. It already waits 400 ms for another frame to the same node. Waiting longer would keep sites' memory and pinned versions for longer.
