# B463: an emptied successor loses the tokens if the owner has signed twice

- Status: mended
- Promises: P81
- Tests: HastyMovesTest

## How it showed

`TokenSimulation`. The primary moves, the owner signs once more for the same nodes, and the survivor loses its data folder. The former primary sent its list, which was not used.

## Cause

That list counted only if the placement in force said that the owner had seen it complete, and the second placement no longer spoke of that node.
In a second form, the former primary answered before it knew of the move, since its successor had been its replica. It sent no list then, and was not asked again.

## Fix

The last primary says itself whether it had taken the tokens over, by the subject that it signs. The owner had only its word for that too. A node does not answer while it takes itself for the primary.
