# B138: a spill to a disk that hangs stopped all HTTP

- Status: mended
- Promises: P34, P55
- Tests: AnswerStreamTest

## How it showed

A review found it by reading. While a large answer waited for its spill file, the event loop stopped at its next look at that answer. This breaks P34 and P55.

## Cause

The worker wrote the file while it held the locks of its `AnswerStream`, its `MemoryAccount` and its spill area. The event loop takes all three.

## Fix

`RowBuffer.addAll` fills a block under the lock, and moves it to the disk without it. Closing an account or an area no longer waits for an allocation.
The event loop still reads spilled blocks through their mapping, so it would wait if the system had evicted one and the disk then hung. The node's links are not affected by that.

## Test

`AnswerStreamTest.aSpillThatHangsDoesNotStopTheEventLoop`.
With the lock held as before, its request had no reply.

## Cost

One more copy of each block that is spilled.

## Attempts to break it

A reviewer who did not write the fix read it and found nothing, but ran no attack of their own.
