# B1863: the last versions that were kept are hidden once later ones are given up

- Status: mended
- Promises: P20, P21
- Tests: LostWritesTest

## How it showed

In the simulation, once its store hid versions as the real one does. It had ignored that argument of `skipTo`. It was not tried on real nodes.

Both disks go back to an image that lacks its last second's note, as after a power cut, and the owner gives up the later writes. `as_of` then gave `version_gone` for an acknowledged version that both disks have. The latest facts were right.

## Cause

A [skip](../skipped-versions.md) hides each version that is not known to have reached two disks. A node's note counted only if its place was in the log.

## Fix

A note of a lost write also vouches for a log that ends in the same epoch. If the lost writes began a new epoch, those versions are still hidden, since a lost write may have had their numbers.

The simulated store now hides versions. Its damage no longer cuts a log in the middle of a skip, which a real store makes in one atomic write: seed 2850 failed on such a log.
