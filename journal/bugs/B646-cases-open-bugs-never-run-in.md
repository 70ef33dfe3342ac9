# B646: the cases of open bugs never run in CI

- Status: mended
- Promises: P209
- Tests: none

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

Commit 6c7c18b1 made them fill spare time, and there is none: all 16 are skipped in each run. Lost: notice that a bug has got worse, or that its case has rotted. Commits 1faea3b3 and d2844d76 also took slow tests out of `mvn verify`.

## Cause

CI started them only in time that was left before its 18th minute, and 32 cores left none.

## Fix

Each is a part of the full run, and is stopped after three minutes, or five if it puts on load. The cases that put on little load get two cores and the trained release.
A case starts after the parts that make what it needs: the Python package, or a build of an earlier commit.
There is no test beyond CI's summary, which names every part that was not run.
