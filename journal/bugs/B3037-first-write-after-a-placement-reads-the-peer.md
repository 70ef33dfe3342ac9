# B3037: the first write after step 7 of the upgrade reads the whole peer, and all writes wait

- Status: mended
- Promises: P304
- Tests: operator/first_write_after_a_placement_reads_the_peer.py, KeyChangeTest

## How it showed

An independent test found it on real nodes of 55954b78. A peer of 8 million facts gets its first placement with keys, and no write is acknowledged for 25 s. After a swap of primary and replica it was 43 s, at 12 million facts.

## Cause

A code has the sum of all facts under its key. A primary with a new key worked that out inside its first write.

## Fix

It reads the facts in steps between its writes, and [goes on with the last key meanwhile](../primarys-own-codes.md#a-new-key). Until it is done, each write's rows are looked up twice.
A write still waits if the primary can't open the last code: for one that has just come to a peer with no keys, or after a restart under a new owner. The reading now begins when the epoch opens.
