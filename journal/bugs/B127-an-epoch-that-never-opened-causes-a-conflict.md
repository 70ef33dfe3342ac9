# B127: an epoch that never opened can cause a needless conflict

- Status: mended
- Promises: P38
- Tests: SimulationTest

## How it showed

In `Simulation.runEpisodesAtThePrimary` the replica never fails, so no operator should be needed (P38). Of the 100,000 seeds from 2,000,000, three ended in `conflict`: 2037544, 2084192 and 2099693.
At 534a749 one did, 2010757, in the same way. No acknowledged write is lost, and no answer is wrong.

## Cause

The primary returns on an old disk with a write that was never confirmed, gives it to the replica, and saves that it may now be read. Its `Open` is lost. It then returns on another disk, with another write at that
version. That disk has lost its metadata, so its write may have been read, and the replica takes it instead. When the first disk comes back, nothing proves that its write was never read.

## Fix

If the matched logs end in a write that neither copy has adopted or known, the primary first asks the replica to adopt it (`Adopt`), and adopts it only on the reply.
So whatever a primary's disk has adopted, its replica has too.

A first try had the replica adopt as soon as the logs matched, with no new message. The seed passed, but only because the conflict came sooner, where the simulation excuses it. That was undone.
A disk that has lost its metadata still conflicts with a replica that has adopted another write, since nothing then shows which of the two was read.

## Test

`ReconciliationTest.aMeetingThatTheReplicaNeverHeardTheEndOfLeavesAWriteFreeToBeGivenUp` and `SimulationTest.aPrimaryThatReturnsToAnEpochThatNeverOpenedNeedsNoOperator` (seed 2037544) both ended in `conflict` without the fix.

## Cost

One more round trip and sync, in a meeting whose logs end in an unconfirmed write. **Wire:** two new messages.

## Attempts to break it

A reviewer who did not write the fix counted how far the simulation's episodes get in 2,000 seeds, with and without the new round trip. A meeting that ends in an unconfirmed write went on to `Shown` 477 times where it had 2,247, and in the longer episodes 3,372 times for 8,122.
So the episodes did reach less. `SimulationTest.norIfItStrikesJustAfterAnUnconfirmedWriteWasAdopted` gives them two more turns, and gets there 12,012 times in as many seeds, with no failure. The other searches are unchanged.
