# B851: with a deadline of 2 s, the command line never asks the other copy

- Status: mended
- Promises: P97
- Tests: PeerClientTest

## How it showed

An independent test of the clients found it at a82eeb51. It needs an ordinary fault.

The first address is paused, and the second is serving. `query --deadline 2s` exits with 1 each time, and names only the first. Shown in 3 of 3 runs; the control passes.

## Cause

Leaving a silent node took 0.5 s of silence and a probe of 1.5 s, whatever the deadline, and the other copies were then probed one by one. The Java client did not remember the silent node.

## Fix

The silence and the probe each take at most a quarter of the deadline. All copies are probed at once, and the first that responds is asked next, so two silent nodes cost no more than one. Later queries begin with that copy for as long as its answers are complete.
Beginning with whichever copy answered last was tried first. It changed the order after any refusal, which costs no time, so only silence is remembered.
