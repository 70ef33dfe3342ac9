# B644: CI excuses or skips much of the promise check

- Status: mended
- Promises: P34, P35, P48, P49, P52
- Tests: operations/ci_leaves_out_scenarios.py

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

Commit d247c3a7 skips it below six cores, after `three-copies` failed twice on four. It runs `--as-listed`: up to 10 missed queries, 20 slow failovers (ecfb6dfa) and any number of late refusals pass. Seven scenarios run, on fixed seeds. `storm` and `restart`, which fail, and the hostile ones are not among them. Seven of the last 21 runs failed.

## Cause

expected.py excused thirteen kinds of violation, ten of them without a cap. Reading the judge showed three ways in which an excuse could hide something worse:

- The first violation ended the judging of its request. So an excused one hid the rest, such as the check of a command's rows.
- An incomplete final read of a copy, which is how a lost write is looked for, had an excused name.
- The cases that run a scenario for an open bug looked only at their own promise, and would have passed beside a lost write.

## What was mended

Nine kinds are excused, each by one open bug and up to [a cap](../excuses.md). The judge goes on after each of them, and refuses to raise one in any other way. Final reads are never excused.
A scenario that is an open bug's case fails the build for any violation about data, answers or secrets. `restart`, `overload`, `lossy`, `hung` and `big-walks` run so.
`selftest.py` spoils a history of `upgrade` in the first two ways.

The gate has no time for `storm`, the hostile scenarios or new seeds, so `.ci/run --long` has them, and must pass before a release. Below six cores, CI names the promise check as not run.

## Test

The case reads CI's plan, and fails while `storm`, `hostile`, `spy` or `saboteur` is not in it. It says nothing about seeds: a gate with new seeds would fail a change for a bug that it did not make.
