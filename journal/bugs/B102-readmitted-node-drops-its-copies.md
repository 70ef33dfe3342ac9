# B102: nodes that are admitted again while running drop their copies

Status: open

## How it showed

After a removal and a new admission, both nodes answered 404 until they were restarted, and nothing said why. This breaks P93 of [the promises](../../docs/promise-list.md).

## Cause

`NodeFolder` fixes the node's number at the start.

## Fix

None has been made. The next thing to try: have the node take its new number, or at least say that it needs a restart.

## Test

`acceptance/cases/run.py B102` runs `operator/readmitted_node_drops_its_copy.py`, which CI expects to fail.
