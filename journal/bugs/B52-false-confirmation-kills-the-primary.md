# B52: a replica's host kills the primary's node with one frame

Status: mended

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
