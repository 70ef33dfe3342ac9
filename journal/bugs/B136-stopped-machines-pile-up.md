# B136: a former copy's host makes a copy remember any number of stopped machines

- Status: mended
- Promises: P90
- Tests: MovesTest

## How it showed

It was found by listing [what bounds each collection](../../server/src/main/java/org/peerlog/datalog/memory/package-info.java). On simulated nodes, a primary took 997 claims in a row that a machine had stopped, each of which named the next.

## Cause

`Holders` keeps those that have stopped until the next meeting, and only those that are running were limited.

## Fix

It keeps 256. One more is malformed, clears no machine, and ends the meeting.

## Test

`HoldersTest.machinesThatEachNameAnotherAsTheyStopDoNotPileUp` failed without the fix.

## Cost

None for an honest member.
