# B177: a placement that was never admitted can stop a later move

Status: open

## How it showed

A tester of the fix for [B173](B173-old-machine-during-a-second-move.md) found it on real nodes. The owner signed for a machine that was never admitted. The replica later moved to another, and the primary restarted before it had filled the new copy.
All nodes ran, and queries and writes got 503. Nothing was lost. This breaks P38, P47 of [the promises](../../docs/promise-list.md).

## Cause

Since that fix, a copy that is not serving waits for each machine that the placement lists as a former copy. The owner's folder can't tell which of its placements were ever in force.

## Fix

None has been tried. The authority knows which placements were in force, and could say so in the directory. The fix for B173 stays, since that bug lost writes.

## Test

The case `operator/abandoned_placement_stops_a_move.py` is expected to fail.

## Cost

None so far.
