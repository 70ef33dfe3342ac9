# B644: CI excuses or skips much of the promise check

- Status: open
- Promises: P34, P35, P48, P49, P52
- Tests: none
- Kind: tests
- Symptom: CI excuses or skips much of the promise check.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

Commit d247c3a7 skips it below six cores, after `three-copies` failed twice on four. It runs `--as-listed`: up to 10 missed queries, 20 slow failovers (ecfb6dfa) and any number of late refusals pass. Seven scenarios run, on fixed seeds. `storm` and `restart`, which fail, and the hostile ones are not among them. Seven of the last 21 runs failed.

## Cause

expected.py excuses by symptom, and not by cause. Fix: cap every kind, use fewer nodes on small machines, and run the rest nightly on new seeds.
