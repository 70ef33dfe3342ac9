# Pulled walks at full size

## 400 processes on one machine

First we ran 400 nodes on 32 cores, at f4c4eec5, with 10 million facts on seed 60417 and no delay. To fit, each had a heap of 128 MiB and no optimising compiler, and other builds shared the cores. So the waits say little.

- The mesh has 80,000 connections, and was whole about three minutes after the first node started. An idle node then used 0.6% of a core, 54 threads, 545 descriptors and 213 MiB.
- Of 1,816 forms, 1,529 were complete, and all of those were right. Most of the first 20 s were refused or late. In the last run all 346 were complete, at 15 a second, with a median of 139 ms. [The raw lines](results/scale/400-processes.jsonl) have the rest.
- A profile of eight nodes showed no step that grows with the number of nodes.

## The question

One machine gives each of 400 nodes a twelfth of a core, and a thousandth of its facts. [A hundred machines](pulled-walks-on-100-machines.md) put four peers on each, so they evened out the load and hid three quarters of the neighbours. These are left:

1. Is the highest rate the 550 a second that packets alone predict? Or do the largest suppliers fill first, since their share of each audit does not fall?
2. Does the form hold one second at 40 ms and 200 a second, with and without loss?
3. Do portfolios of 5,000 products, which must be sliced, all end in 20 minutes?
4. Does booking hold with 400 origins: in an overload, a burst, a failover and a restart?

The targets are for 400 machines with 8 billion facts, so no smaller cluster answers them. We run it once.
