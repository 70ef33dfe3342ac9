# B2884: after an upgrade, a small query can lose its memory at a quiet node

- Status: mended
- Promises: P20, P50
- Tests: SharedMemoryTest, files/earlier_rules_are_charged_once_for_each_peer.py

## How it showed

Once, in the promise check's `upgrade` with seed 505001, at c13610d6, on heaps of 384 MiB. All six nodes had been upgraded, and all peers still had the rules of 0.3.0.
The load had ended, and four clients were repeating earlier answers with `as_of`. One of those, a negation over 40 peers, ended after 156 ms with 26 true rows.

The nodes' logs have only that query's line, and no word of memory. No other reply of the run mentions memory. The metrics count revocations of memory, but the check keeps only their sum over all nodes and both releases:

| run from 0.3.0 | revocations | violations by it |
|---|---|---|
| 4de4e5d5, seed 105001 | 0 | 0 |
| c13610d6, the gate's seed 5206 | 7 | 0 |
| c13610d6, seed 505001 | 6 | 1 |

The gate's other scenarios counted none, and nor did the upgrade from this release to a stand-in for the next. Nothing excuses this violation, so the gate's `promises-upgrade` can fail by it.

## Cause

Not traced. Three runs can't show that it came between those two commits.

## A later case

An independent reading of what the journal, documents and tests admitted wrote it, at 55954b78.

- Steps: 120 peers on two nodes of 384 MiB have the same rules, and have answered some queries. Each installs new rules, as `rules upgrade` does. An earlier answer of 119 rows is asked for with `as_of`: 429, "other requests need its node's memory", 5 times of 5. Once rows have left, `AnswerStream.crowdedOut` makes that `limit`.
- Cause: `Programs.parse` gives equal rules one `Program`, but each `Schema` has its own `SharedMemory`, which charges `program.bytesNow()` in full once it is replaced. So one object is charged once for each peer and version that queries hold, even while it is other peers' present program. `SharedMemory.settle` then revokes every holder.
  With 20 peers, that query held 72 MiB, and 0.1 MiB without `as_of`. With the program's bytes taken out of that charge, the case passed.
  This fits the failed run, whose peers switch between two texts of rules, and whose four clients were using `as_of`. That run was not repeated.
- Fix: put the `SharedMemory` on the `Program`, count the schemas that keep it, and charge it once when the last is replaced.

## Fix

Replaced schemas that share a program take turns to pay for it: the first that is still held is charged, and passes the charge on when it is let go. Each pays its own 32 KiB.
A program that is also some peer's present one is so charged once needlessly, which needs no count of its keepers. `SharedMemoryTest` fails without the fix.
