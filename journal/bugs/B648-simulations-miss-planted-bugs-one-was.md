# B648: the simulations miss planted bugs, and one was dropped

- Status: open
- Promises: P14, P81, P194
- Tests: none
- Kind: tests
- Symptom: The simulations miss four planted bugs, which only scripted tests catch.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

Commit 3fbd925c dropped a planted bug that no seed caught. Three more survived 3,000 seeds, and have only scripted tests. The other 99 were not run on the last commit. Commit 5890aaaa lets the check for leaks wait longer, after a seed failed. `TokenSimulation` has no liar, and excuses lost tokens (B464).

## Cause

The simulations seldom draw several faults together. Fix: weight such draws, and run `tools/plant-bugs` before a release.

## What was mended

The dropped bug is planted again, so `tools/plant-bugs` reports it for as long as it survives. All 102 edits still match the sources. The tool was not run, and the simulations' draws are unchanged.
