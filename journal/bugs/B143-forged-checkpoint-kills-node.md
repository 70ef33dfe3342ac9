# B143: a forged checkpoint kills the node that receives it

- Status: mended
- Promises: P90
- Tests: LargeEntriesTest, TransferTest

## How it showed

It was found by listing [what bounds each collection](../../server/src/main/java/org/peerlog/datalog/memory/package-info.java). A store in a heap of 96 MiB ended with OutOfMemoryError while it checked a checkpoint whose rules were one value of 100 MiB. This breaks P90 of [the promises](../../acceptance/promises.md).

## Cause

A checkpoint was RocksDB's own files. They were checked for damage, and then believed. By the code, a huge bucket, or a small one that claims very many facts, would have done the same to each query that read it.

## Fix

No file passes between nodes any more. Checking the files first would not be sound, since the check itself has RocksDB parse them, and it unpacks a block of any size outside the heap.

The sender reads its database at one moment, as `Records` in the order of their keys: its progress, its epochs, rules and times, and then each event of each index. `IncomingRecords` checks each, and builds a new database beside the old one.
An event must fit its index in its types and the length of each text. Rules must keep their indexes' ids as a store would, and an id is at most 1,048,576, since one is an index into an array. The receiver packs the buckets itself (`OrderedWriter`), so none is large.
The log, and the list of hash index files, are not sent. A sweep no longer gathers all of one fact's old events in the heap.

A sender that meets damage ends the meeting and goes on serving, as before. A backup is still RocksDB's files, which are checked only for damage. An operator chooses to restore one, and no member can bring that about.

## Test

`LargeEntriesTest.aCheckpointWithOneHugeValueFillsNoHeap` sent the forged files, which no node takes now. It sends the same value as a record, to the same heap.
`aCheckpointWhoseFactsAreAllInOneBucketFillsNoHeapWhenItIsRead` ran out of memory when the receiver packed every piece into the bucket. `TransferTest` has thirteen forgeries, changed bits, honest stores in pieces of several sizes, and a sweep during a transfer.
The store's model tests now move their stores as records, and the replication simulation leaves a copy with an empty log after a checkpoint. It passed 10,000 new seeds of each kind, from 77,000,000.

## Cost

**Wire:** a checkpoint's pieces hold records, and name no file.
A rebuild is slower, and the peer takes no writes meanwhile. In one process on three shared cores, five million facts with two indexes took 4.2 s to read and 5.7 s to save, which two nodes do at the same time. As files they took 1.3 s, and loading them took 23 s.
They were 282 MiB, against 248 MiB of files. Records are not compressed beyond the start that a key shares with the one before, so long texts that repeat will cost much more than that.
A copy that has just been rebuilt has no log, so it can fill a partner that is behind only by a checkpoint.

## Attempts to break it

A tester who did not write the fix ran five random histories on real nodes, with every type, texts of up to 8 KiB, and indexes and columns that came and went. Two were begun by 534a749, and two were swept as they ran.
Each copy was wiped twice in turn, and sampled scans and lookups of the kept versions all matched a model. So did 1.5 million rows from 534a749, after the sender or the receiver was killed in six transfers.
Rules of 1 MiB, and facts that old defaults had widened to 480 KiB, were transferred too. A store with 1,200 versions of rules, of 5,000 lines each, took 97 s on shared cores.
The tester found one fault. After 2,100 installs that each replaced 500 relations, the store had used over 1,048,576 index ids, and its partner refused every checkpoint. A build from before the fix rebuilt that copy.

Hash indexes are now found in a map, so ids may go up to 2^29. `TransferTest.aStoreThatHasHadMillionsOfIndexesIsTaken` failed first.
The test of a damaged manifest now runs once for a transfer and once for a backup, since the first had mended the damage before the second could meet it.

A tester who did not write that repair reran the case of 2,100 installs. The wiped replica was rebuilt, and the peer took the next write.
