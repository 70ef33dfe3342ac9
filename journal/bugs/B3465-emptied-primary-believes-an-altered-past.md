# B3465: a primary that has lost its data believes an altered past, or any facts before its first write

- Status: mended
- Promises: P89, P386
- Tests: operator/primary_that_went_back_a_release_is_rebuilt.py, ForgedRebuildTest, ForgerySimulationTest, WeightedSumsTest

## How it showed

It is the part of [B2180](B2180-rebuild-believes-an-altered-past.md) and [B3224](B3224-in-four-states-a-primary-believes-its-replicas.md) in which the primary's machine survives. The replica's host edits its store, and the primary's data disk is emptied.
The primary took altered earlier versions. It took any facts if it had not written since a new owner, or if the host had been the primary before it.

## Cause

All that it could check was the code on the replica's last entry.

## Fix

A primary [keeps a code of its own for each version](../primarys-own-codes.md), in its node's folder, and holds a checkpoint to all of them. That takes 28 bytes a write.
`norAnotherPast` shows the first part. The simulation now expects every forgery to be refused by a primary that has served, and lets a former primary use its key.
The case shows no bug of 0.4.0: it holds that codes which have gone stale under that release refuse no honest replica.
