# B470: a form's right answer is called retracted after a fault

- Status: mended
- Promises: P33, P34
- Tests: PulledWalkTest

## How it showed

An `upstream` form of 44,396 parts took six attempts among network faults. Its rows were right, but its verdict said that some member had answered differently when asked again. All members were honest.

## Cause

The tables give each part a row of its own. A form's walk leaves that row out once the part's dossier has come. So if a part was reached both ways in the first attempt, and only by the walk in the last, its own row was never found again.

This was found by reading, and the test reproduces that verdict in that way. The failed run was not replayed, and 1,111 simulated seeds of such queries did not meet it.

## Fix

An attempt that seems to lack an earlier row first makes the own row of every subgoal of its walk, and then looks again. Later attempts had made those rows for whatever they answered, needed or not, and now do not.
