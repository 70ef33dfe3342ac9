# B12: two placements of one peer in one `admit` moved both copies

- Status: mended
- Promises: P1, P47
- Tests: JoiningTest

## How it showed
Each placement moved one copy, and both were accepted together. The two empty copies then served at version 0.

## Cause
Each placement was checked against the one before it, and not against the published directory.

## Fix
The rule of [B11](B11-one-admit-takes-both-copies.md), which looks only at the start and the end of a step.

## Test
`JoiningTest.twoPlacementsInOneStepCannotMoveBothCopies` failed with the rule taken out. The case `versions/two_placements_move_both_copies` passes.

## Cost
That of B11.

## Attempts to break it
A reviewer who did not write the fix read it, and reran the first case together with the fixes to replication. It passed. No other attack was run.
