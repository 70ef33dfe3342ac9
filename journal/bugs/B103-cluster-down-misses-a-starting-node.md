# B103: `cluster down` misses a starting node

Status: open

## How it showed

It said "Stopped 0 nodes", exited with 0, and left the node running. This breaks P100 of [the promises](../../docs/promise-list.md).

## Cause

`Supervisor` looks only at `pid` files, which a starting node has not yet written.

## Fix

None has been made. The next thing to try: look through the processes, as `startAbsent` does.

## Test

`acceptance/cases/run.py B103` runs `operator/cluster_down_misses_a_starting_node.py`, which CI expects to fail.
