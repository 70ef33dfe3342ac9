# B127: an epoch that never opened can cause a needless conflict

Status: open

## How it showed

In `Simulation.runEpisodesAtThePrimary` the replica never fails, so no operator should be needed (P38). Of the 100,000 seeds from 2,000,000, three ended in `conflict`: 2037544, 2084192 and 2099693.
At 534a749 one did, 2010757, in the same way. No acknowledged write is lost, and no answer is wrong.

## Cause

The primary returns on an old disk with a write that was never confirmed, gives it to the replica, and saves that it may now be read. Its `Open` is lost. It then returns on another disk, with another write at that
version, which the replica takes instead. When the first disk comes back, nothing proves that its write was never read.

## Fix

None has been tried. The primary could save the adoption only once the replica has, but the replica must then not offer that version until it has heard so, which takes another message.

## Test

`SimulationTest.aPrimaryThatReturnsToAnEpochThatNeverOpenedNeedsNoOperator` runs seed 2037544, and is expected to fail.

## Cost

None, since nothing has changed.
