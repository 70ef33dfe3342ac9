# B1173: a restore undoes a `forget` that only the replica's node remembers

- Status: mended
- Promises: P109
- Tests: LostWritesTest

## How it showed

An independent test of the fix of B626 found it at f859535e. It needs the loss of one machine and of the other's store.

Back up, remove a secret, and `forget`. The primary is rebuilt from backups, and the replica keeps its node folder. Once the owner has signed for the lost write, both copies answer `as_of` the forgotten version. Shown in 2 of 2 runs; the control, in which both node folders survive, passes.
The removal is among the writes that were given up, so the latest version shows the secret too.

## Cause

`Forgetting.match` takes a replica's order only with the primary's code, which covers the epoch of the order's version. That write has been given up, so the code can't be checked. To believe the order without it would let a replica's host erase the past.

## Fix

Half of an order's code covers only its version. A primary believes that half alone for a version that was skipped, and the whole code otherwise. The codes of 0.2.0 are still recognised.
A primary of 0.2.0 does not recognise the new ones, and signs the order again at its next meeting.
