# B3402: one token's slow downloads hold all the spill space, and others' large answers end with `limit`

- Status: open
- Promises: P54, P55, P50, P27
- Tests: size/slow_readers_hold_all_the_spill_space.py
- Kind: overload
- Symptom: While one client slowly reads a few large answers, another token's answer of a million rows ends with `limit`, each time that it is asked, though it is complete alone.
- Workaround: Raise `request.spill`, or have clients save large answers to a file at once.

## How it showed

An independent test used a heap of 256 MiB and the default settings, which give about 500 MiB of `request.spill`. The owner's token began six answers of 100 MB, and read each at 1 MB a second. They held 401 MiB of it.
An auditor's query of a million rows, read at once, then ended with `limit`, "other requests need its node's memory; try again in 1 s", five times of six. The sixth got 429.
It was complete before the downloads and after them, and when the same downloads were read at once. A complete answer is not cut short while its client reads, so this lasts as long as the downloads do.

## Cause

Memory is shared between members and tokens, but disk is not. `SpillFiles` has one counter for the node, and refuses whoever comes last.
A slow reader has little memory, since its rows are on disk. So when the newcomer can't spill, it is the largest account in `MemoryBudget`, and is the one that ends.
`RowBuffer.take` also frees no disk, so an answer holds the space of the rows that it has sent until its last is read.

## A possible fix

Count spilled bytes by `Asker`, and when the space is full, revoke the largest account of whoever holds the most, as for memory. Use again, or punch out, the blocks that have been sent.
