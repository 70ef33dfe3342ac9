# B87: with three of four links cut, the route that works is never tried

Status: open

## How it showed

After 60 s and 30 attempts, the peer was `unreachable`. Asked at the other copy, the query completed in 0.3 s. This breaks P34 of [the promises](../../docs/promise-list.md).

## Cause

`RoutePlanner` shuns all four nodes, and ties go to the primaries.

## Fix

None has been made. The next thing to try: shun a small cover of the known cuts, and try the covers in turn.

## Test

`acceptance/cases/run.py B87` runs `engine/working_route_is_never_tried.py`, which CI expects to fail.
