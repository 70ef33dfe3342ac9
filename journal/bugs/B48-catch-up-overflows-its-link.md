# B48: a catch-up overflows its link and starts over for ever

Status: open

## How it showed

With six writes of 10 MB, a link of 100 Mbit/s and an emptied replica, the primary dropped the link over 200 times in 90 s, and nothing arrived. The peer stays on one disk and takes no writes. This breaks P38 of [the promises](../../docs/promise-list.md).

## Cause

`CatchUpSender` has a window of eight frames for each copy, and counts no bytes. A frame may be 24 MiB, and a link that holds too much drops everything.

## Fix

None has been made. The next thing to try: count unconfirmed bytes, in one budget for each partner node.

## Test

`acceptance/cases/run.py B48` runs `storage/catch_up_overflows_the_link.py`, which CI expects to fail. The receiver can overflow too: twelve copies of 20 MB onto a slow disk made it drop the link 45 to 65 times, since the copies do not share a window. The case does not cover that.
