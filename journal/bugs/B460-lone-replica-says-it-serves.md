# B460: a replica that can't be confirmed tells a waiting query that it serves

- Status: mended
- Promises: P114
- Tests: ReplicaReadsTest

## How it showed

The engine's simulation, at the first seed with three copies. With the primary and one replica gone, a query started over 45 times, and named the peer with `deadline` in place of `unreachable`. No row was wrong.

## Cause

A poll was answered from the copy's status, and one of two replicas is `serving` even when it may not answer.

## Fix

It asks another copy first, as for a read.
