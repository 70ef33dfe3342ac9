# B52: a replica's host kills the primary's node with one frame

- Status: mended
- Promises: P90
- Tests: GreedyPartnerTest

## How it showed

A replica that confirmed 2^60 frames had the primary read its whole checkpoint into the heap.

## Cause

Any confirmation opened the window, even of frames that were never sent.

## Fix

Such a confirmation ends the reconciliation. And frames are read once for each flush, not for each event, since a burst of confirmations that each guessed the next window did the same harm.

## Test

Both tests of `GreedyPartnerTest` failed before the fix, and pass with it.

## Cost

None.

## Attempts to break it

A reviewer who did not write the fix sent a copy that was feeding a catch-up bursts of up to 40 false confirmations: guessed, repeated, falling and huge counts, with false positions. That was 20,000 seeds on simulated nodes,
with either role as the sender, and with logs and checkpoints. No flush sent more than the window's frames, the sender's log never changed, and the pair took a write afterwards each time. It was not tried on real nodes.
