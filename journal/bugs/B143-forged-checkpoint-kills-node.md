# B143: a forged checkpoint kills the node that receives it

Status: open

## How it showed

It was found by listing [what bounds each collection](../../docs/memory-bounds.md). A store in a heap of 96 MiB ended with OutOfMemoryError while it checked a checkpoint whose rules were one value of 100 MiB. This breaks P90 of [the promises](../../docs/promise-list.md).

## Cause

A checkpoint is RocksDB's own files. They are checked for damage, and then believed. By the code, a huge bucket, or a small one that claims very many facts, would do the same to each query that reads it.

## Fix

None has been made, since limiting this one value would leave the others, and RocksDB unpacks a block of any size outside the heap. The next thing to try is to send a checkpoint as records of bounded size, which the receiver checks and writes itself.

## Test

`LargeEntriesTest.aCheckpointWithOneHugeValueFillsNoHeap`, which is expected to fail.
