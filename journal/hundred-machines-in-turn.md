# Two builds in turn on 100 machines

## The questions

These were written before the machines were borrowed.

1. After a night has filled the kept files and the page cache, do kept tables still cost an audit more than `fresh`? One machine's memory and disk are too good to show it.
2. What do probes that yield, and fewer frames, do for the p99 and the rate, where a packet costs more than a row? The models show less work, but no better p99.
3. What do the slowest audits wait for? Their origins now log their slowest visits.
4. Are the first night and the next quicker?

[A hundred machines](hundred-machines.md) is about the least at which an audit's visits seldom share a node, and each machine has a peer of full size. Both builds run on the same machines and data, since hosts differ more than builds do.
