# B1194: a burst of single facts fills the memory for requests

- Status: mended
- Promises: P54
- Tests: writes/burst_of_single_facts_is_refused.py

## How it showed

An independent test of [the gate](../one-gate.md) found it at f859535e.

200 clients sent 1,200 single facts to one peer, on nodes with heaps of 512 MiB. 708 got 429, since the node's memory was full. a82eeb51 saved them all.

## Cause

Each write took a thread and sorting space, of about 1.5 MiB, before it waited for the writers ahead of it.

## Fix

`WriteQueue` lets eight of a peer's small writes be judged at once. The others wait with only their bodies in memory. While eight wait for a large load's hold, so does a ninth to another standard table.
