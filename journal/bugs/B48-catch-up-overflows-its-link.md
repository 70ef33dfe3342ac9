# B48: a catch-up overflows its link and starts over for ever

- Status: mended
- Promises: P38
- Tests: ReconciliationTest, CatchUpBudgetTest

## How it showed

With large writes on a slow link, or many copies and a slow disk, the link was dropped again and again, and the peer stayed on one disk.

## Cause

Each copy had a window of eight frames, of any size. A link that holds too much drops everything.

## Fix

All catch-ups to one node share 16 MiB of unconfirmed bytes, or one frame if it is larger, and take turns in order (`CatchUpBudget`). A copy that waits holds no frame.

## Test

`ReconciliationTest.aCatchUpOfLargeWritesSendsNoMoreBytesAheadThanTheLinkCanHold`, which fails if the window is ignored, and `CatchUpBudgetTest`. The three original cases exit with 0.

## Cost

Many catch-ups over a long link may be slower, and a large entry is read twice. Neither was measured.

## Attempts to break it

A reviewer who did not write the fix reran the three original cases, the one with the slow disk twice, and all passed.

One catch-up could hold the whole window, so if it hung, no other copy could be sent to that node. And a replica that was the sender waited for ever. Now one catch-up holds at most half, or a single frame, and a replica gives up
after 30 s without a word, and waits twice as long the next time, as a primary does. `CatchUpBudgetTest.aCatchUpThatHangsLeavesRoomForTheOthers` and `ReconciliationTest.aReplicaGivesUpACatchUpThatItsPrimaryNoLongerConfirmsAndWaitsLongerNextTime`
failed before. A lone catch-up from the log now has four frames under way where it had eight. Each node has its own window, so a hostile partner stalls only what is sent to itself.

A second reviewer read that repair, and reran its two test classes, which passed. No new attack was run. Read, and not tried: a catch-up that is first in line, and then asks for a larger frame that would pass its half,
stays first in line. If it hangs just then, the others wait until it is given up.
