# B851: with a deadline of 2 s, the command line never asks the other copy

- Status: open
- Promises: P97
- Tests: clients/short_deadline_never_reaches_the_other_copy.py
- Kind: operations
- Symptom: With a deadline of 2 s, the command line never asks the other copy.

## How it showed

An independent test of the clients found it at a82eeb51. It needs an ordinary fault.

The first address is paused, and the second is serving. `query --deadline 2s` exits with 1 each time, and names only the first. Shown in 3 of 3 runs; the control passes.

## Cause

leaving a silent node takes 0.5 s of silence and a probe of 1.5 s. QueryCall.java:60 then finds no time left. The Java client does not remember the silent node, so every later query fails too. Probe the copies together, within a share of the deadline, and begin with the one that answered last.
