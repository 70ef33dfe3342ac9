# B3921: the model's primary met the wrong replica first, and its test no longer met its fault

- Status: mended
- Promises: P14, P126
- Tests: SimulationTest

## How it showed

At a7af7b121, `aSavedVersionOutlivesTheCrashOfBothCopiesThatHadIt` failed with a later version of m0. A few merges later it passed again.

## Cause

The model, which was the same at 7c108c5d. A write skipped the first replica, and the primary then lost its disk. `ReaderTrio` had it meet that replica first and serve the write, which neither of them had. It then took no versions from the second.
A real primary compares both logs, and opens its epoch with the replica whose log it has fetched. That leaves [a narrower way](B3920-primary-killed-twice-forgets-its-lost-readers.md) to the same end.

The test's one seed had also lost its meaning. At 7c108c5d and at 90152638d it passed even if every disk was lost.

## Fix

The model's primary meets the longer log first. `--three-copies --crashes` aims at the fault: a peer is written just after a query has first read it, and the copies that have the write crash unheard.

## Test

16 of that scenario's first 150 seeds read a later version with the old model, and none with the new. The test runs 60 of them beside its old seed, and counts the crashes.
`theJudgeSeesALaterVersionIfThoseCrashesTakeEveryDisk` fails if they cease to rest on what is saved.
