# Tables that outgrow the heap

## The problem

A member's 5,000 products have about five million parts, and the asked node has 768 MiB for requests. So a portfolio was [asked in ranges](sliced-portfolios.md), each of which walked the shared parts again.
At full size that multiplied the work by four or five, and no portfolio finished.

## Where the parts lie

| option | outcome |
|---|---|
| Mapped files, as [the design](one-walk.md) said | Not built. A page that the disk can't give halts the JVM, and one that hangs can stop every thread. [We had removed all mappings for that](no-mappings.md) |
| The old spilled set, with a system call for each row | It took twice as long as a mapping, and served only one set |
| **Pages of 8 KiB on the heap, which a clock evicts to the request's file** | Chosen. A view of a row stays valid with no copy, since an evicted array is only dropped. A failing disk is an exception, and a checksum catches a changed page |

A walk numbers its parts as it finds them, so most arrays are written and read in order. The hash table is not, and stays in one piece while it fits in a fifth of the memory.
The first 2,048 elements of an array are plain, so a small audit has few pages or none. Only a node's own queries may page, or another member could fill its disk.

We had thought that five million parts would need the disk badly, and ranges were chosen because climbing would read it at random. But they take about 100 bytes each, and a quarter of the usual heap costs only a quarter more CPU.

## From findings to products

The old climb started afresh from each finding, and kept some results by a rule of thumb, in up to 150 bytes of heap for each part.
Now one depth-first search gives each part that it passes the union of its assemblies' products, with loops settled together. Equal sets are kept once, so a part needs one int, and most unions are of a set with itself.
The form `products` counts findings for each set, and then each set once, so it never lists the pairs.

Its worst case is a chain of *n* products that each contain the next, whose sets take about *n*²/10 bytes. They page too. Keeping only some sets would bound that, and was not built.

## Figures

The portfolio had 5,000 products of up to four modules, each of 1,000 parts: 5 million parts, 357,146 findings, and 1.4 million pairs of a finding and a product. The graph is that of `tools/measure-airframe`, with other sizes and one part in 14 uncertified.
Three makers on four nodes shared three cores. The asked node had one core, a heap of 2 GiB, and none of their facts. The machine was shared and busy, so trust the CPU times and counts more than the waits.
Each run had new JVMs. Every portfolio, and the rows of `products` and `where-used`, were checked against a plain search.

| | wait, s | the asked node's CPU, s | the others' | MB sent | facts read, millions |
|---|---|---|---|---|---|
| in ranges, at b35ece41; three runs | 62, 81, 80 | 35, 38, 38 | 83, 88, 89 | 2,220 | 70.8 |
| one walk and the new climb, alone | 32 | 18 | 48 | 613 | 19.7 |
| the same, asked again | 23 | 12 | 27 | 603 | 19.7 |
| with [stateless visits](stateless-visits.md); three runs, the last two in turn with the ranges | 42, 50, 49 | 18, 18, 18 | 63, 63, 65 | 555 | 19.7 |
| the same, asked again | 26 | 10.5 | 30 | 555 | 19.7 |
| the same, new JVMs, and a heap of 512 MiB | 51 | 22 | 58 | 555 | 19.7 |

The other forms were each asked once, before stateless visits. They took the asked node 17 s for `products` (in a new JVM), 10 s for `where-used`, 8 s for `why`, and 13 s for `portfolio-expiring`. The rows of the last two were not checked.
With two nodes killed on the way, a portfolio took three attempts, read 2.5% more facts, and was right.

In a warm profile, half of the asked node's work is the walk, mostly waits for memory in the hash table. The other half makes the findings' rows, with several objects and strings for each. The collector paused for 1.7 s in all.

`tools/bench night` ran on a quiet machine of 32 cores, three times for each build in turn: seed 4417, 8 peers on 8 nodes, 20 million facts, new JVMs with heaps of 512 MiB, and no writes. Every answer was right.
The newer build also has stateless visits, and the other changes of that time.

| | the last portfolio ended, s | the median one, s | the nodes' CPU, s | MB for each | facts read, over those needed |
|---|---|---|---|---|---|
| in ranges | 24.4, 17.3, 14.7 | 13.1, 5.6, 4.8 | 223, 125, 127 | 123 | 2.46 |
| one walk | 20.3, 9.4, 7.4 | 15.2, 5.4, 5.4 | 247, 133, 120 | 50 | 1.14 |

So at this size the last portfolio gains, and the median one and the total CPU do not. The JVMs were new, and no profile was taken.

## A result for each product

| question | choice |
|---|---|
| A part that is known in full, in an incomplete answer | It is judged a second time, as if the answer were complete. The usual judgement doubts every loop once anything is missing, which would leave products `unknown` that need nobody |
| What a maker's own rule for `source` adds | Those rows were not counted, so a silent third peer could have hidden a part in a product that passes. This form counts them |
| Whom a product waits for, if its maker answered but its certifier did not | All the missing peers. A verdict does not say who asked whom |
| A product on a loop, with a waiver | It is judged once more as the root. The portfolio gives it the loop as a reason, and its own audit does not |
| The monitor and the console | They ask it only after an incomplete portfolio. A complete one already tells which products fail, and a further walk would cost every night half as much again |

`ProductsTest` compares it with a plain search on random bills with loops, scoped waivers and silent peers. It caught four planted bugs of four: in the loops' search, the count of added sources, the second judgement, and the parts in doubt.

## What is left

- The catalogue and the roots still go through the general tables, which has since been made to fit ([B917](bugs/B917-portfolio-without-a-product-list-ends-with-limit.md)). `expiring` with many dated makers still ends with `limit` ([B472](bugs/B472-expiring-outgrows-its-memory.md)).
- Nothing is kept from one night to the next.
