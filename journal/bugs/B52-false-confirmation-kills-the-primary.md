# B52: a replica's host kills the primary's node with one frame

Status: open

## How it showed

A replica said that it was empty, and confirmed 2^60 frames. The primary read its whole checkpoint into the heap, and ended with OutOfMemoryError. This breaks P90 of [the promises](../../docs/promise-list.md).

## Cause

`CatchUpSender` does not check that it has sent what is confirmed, so its window never closes.

## Fix

None has been made. The next thing to try: treat such a confirmation as malformed.

## Test

`GreedyPartnerTest` sends such a confirmation, and counts the frames that follow.
