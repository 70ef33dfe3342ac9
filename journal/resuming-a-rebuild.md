# Resuming a rebuild

## The problem

An interrupted rebuild started from nothing. And twelve copies of 20 MB, on a disk that gave each writer 2 MB/s, took two minutes where ten seconds would do.
The records went through the database: into its log, and then into tables by a flushing thread that all of a node's stores share.

## What was built

The records arrive sorted, so each copy writes table files on its own thread, and ingests them at the end (`TableFiles`). The twelve copies now take 15 s.

A `Bookmark` is saved every 32 MiB, and when a link breaks. Every fact carries its version, so any copy can send the rest as of the bookmark's version, and then its log. The sender keeps nothing, and may restart.
It starts over if the rules have changed, or if it no longer has that version or the log after it.

| option | why not |
|---|---|
| Keep the sender's snapshot and the receiver's database open | It survives a broken link, but no restart. |
| Send RocksDB's own files | [A forged one killed the node](bugs/B143-forged-checkpoint-kills-node.md). |
| Ingest each file as it is finished | A crash leaves data beyond the bookmark, and deleting that makes every later file overlap. |
| A bookmark at any event | A sweep between the halves can drop a fact's removal after its addition has been sent. Bookmarks are between buckets. |

## What it did not gain

On a fast disk the limit is one core at the receiver, which checks every fact. Eight million facts in two indexes took 19 s, with the node's start, and 17 s at 8997f7a2. The receiver used about 19 s of CPU in both; one run each, on a very busy machine.

A large load leaves no log, so a replica that misses one needs the whole store. Sending only the events after its version would mend that.

## Evidence

`TransferTest` interrupts transfers, with writes, sweeps, new rules and damage between. On real nodes with three copies, a replica was killed 160 MiB into a rebuild under writes. It went on at the same version, and none of 300 writes failed.
