# B511: a write that outruns a query's hold costs its answer when a replica fails

- Status: open
- Promises: P34
- Tests: ReplicaReadsTest
- Kind: operations
- Symptom: With three copies, a query can end with `version_gone` if it loses the replica that it chose, and the peer was written before the query reached either other copy. With two, it can if a copy crashes, and the asked node reaches neither until after the next write.
- Workaround: Ask again.

## How it showed

Once in the promise check's `three-copies`, with its six nodes on two cores, before [B441](B441-retry-at-the-last-of-three-copies.md) was mended. The query waited for a paused replica.
A write was acknowledged 75 ms after the asking. The record does not show whether the primary's `Hold` came before that, so it may have been either bug.

## Cause

The primary holds the version that it has when the `Hold` arrives. If that is younger than the attempt, the silent replica may have read the one before, and no complete answer is right in both runs.
To mend it, the origin would have to await the primary's word before it calls the replica, though it turned to the replica because the primary was slow.

## Fix

In part. The other replica gets the `Hold` too, so a slow or lost primary alone costs no answer. That costs two frames for each such node.

What is left needs a fault at all three copies. [B22](B22-retry-reads-a-later-version.md) proves that no complete answer is then right. To await a hold before the call would make a query wait for the very copies that it has turned from.

With two copies, [the same proof](../first-versions.md) leaves the case of an origin that is paused or cut off for a whole restart. `FirstVersionTest` requires the incomplete verdict there, since P14 outranks P34.
