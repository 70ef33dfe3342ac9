# B646: the cases of open bugs never run in CI

- Status: open
- Promises: P209
- Tests: none
- Kind: tests
- Symptom: The cases of open bugs never run in CI.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

Commit 6c7c18b1 made them fill spare time, and there is none: all 16 are skipped in each run. Lost: notice that a bug has got worse, or that its case has rotted. Commits 1faea3b3 and d2844d76 also took slow tests out of `mvn verify`.

## Cause

`optional_parts` in .ci/parts.py. Fix: require two in each run, in rotation.
