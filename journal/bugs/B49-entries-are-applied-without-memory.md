# B49: a rebuild, or one large write, kills a node at every start

- Status: mended
- Promises: P38, P54
- Tests: LargeEntriesTest, ModelTest, PartnersFramesTest, storage/crash_loop_of_smaller_replica.py

## How it showed

Twelve peers each took one write of 4 MB. With an empty disk and a heap of 512 MiB, their other node ended with OutOfMemoryError at 10 starts of 10. One write from a primary with a larger heap did the same. This broke P38, P54 of [the promises](../../acceptance/promises.md).

## Cause

Entries were applied on up to 16 threads at once, each wholly in the heap, with no memory reserved. `Preparer` judged a write by the primary's heap alone.

## Fix

- The heaviest write is a constant, 512 MiB with its indexes. A constant that fitted the smallest heap would have refused ordinary bodies of 16 MiB, so the heap that an entry needs no longer depends on its size.
  One of over 32 MiB is turned into events a slice at a time (`SlicedWriter`), and its atomic write gathers outside the heap (`AtomicWrite`). It is still one write with one sync, and the disk format is the same.
- All of a node's appends, replays and index builds share a fifth of the heap, and take turns (`AppendBudget`).
- A copy syncs as soon as 3 MiB of frames have come, and the last of them stays in its sender's quota until then. A frame beyond the quota now ends the link; it used to be dropped in silence.
- The other copy's rules may take 16 MiB once read, and an entry may name each relation twice. Neither had a limit.
- A heavier entry from an older log is applied if it is within a fifth of this node's heap, which is what 534a749 allowed. Otherwise it is refused, nothing changes, and the copy's status names the heap that it needs.

## Test

`LargeEntriesTest` applies entries in a process with a heap of 96 MiB. Without the fix, one large entry and twelve at once each ended it with OutOfMemoryError, and oversized rules were accepted.
`ModelTest.soItDoesWhenWritesAreAppliedInSlices` compares random histories with a model, and fails if a later slice may rewrite a bucket. `PartnersFramesTest` failed without the fix.
The three original cases exit with 0. In `write_kills_replicas_host` that is because the primary refuses the write, which it estimates at 674 MiB.

## Cost

A node with over 2.5 GiB of heap refuses some writes that it used to take. The heaviest write takes memory outside the heap while it is applied. Each entry is decoded twice, and small heaps apply fewer chunks at once; neither was timed.

## Attempts to break it

A reviewer who did not write the fix could not break the slices. The store was built with slices of 700 or 3,000 bytes, and with writes that leave the heap after 300 or 2,000 bytes.
120 new seeds of `ModelTest` passed, as did the tests of sweeps, hash indexes, defaults, crashes, power cuts, damaged logs and concurrent use. Two tests failed there that count the feed's precision and a bucket's keys, which such slices change; neither read a wrong fact.
With the real limits, a process wrote up to 120,000 rows at once, with removals, duplicates, long keys and three indexes, amid sweeps. It was killed 67 times, 44 of them during an append. Each start matched a plain model, and lacked no acknowledged write.
