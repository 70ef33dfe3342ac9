# B86: `deadline` and `limit` blame an honest peer that shares the node

Status: open

## How it showed

One peer's rule ran away, and 4 of 4 verdicts named only its neighbour, which had one fact. This breaks P33 of [the promises](../../docs/promise-list.md).

## Cause

`Site.busiestPeer` is merely the peer that was called last.

## Fix

None has been made. The next thing to try: count fuel by peer, and name the largest.

## Test

`acceptance/cases/run.py B86` runs `engine/verdict_blames_a_neighbour.py`, which CI expects to fail.
