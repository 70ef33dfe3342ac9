# B95: a client that reads steadily but slowly is cut off

- Status: mended
- Promises: P56
- Tests: AnswerStreamTest, transport/steady_slow_reader_is_cut_off.py

## How it showed

At 8 to 32 KB a second, the answer was abandoned after 31 s, with no verdict. At 100 KB a second it was whole. This breaks P56 of [the promises](../../acceptance/promises.md).

## Cause

`AnswerStream` takes only a drained socket for progress, and Linux reports that when a third of up to 4 MB is free.

## Fix

When a client's time is up, the node asks the kernel when it last sent that client new bytes and had them acknowledged, and counts `http.patience` from then.
The same holds for any other reply that waits to be read, such as the end of an answer, a proof or a backup. Strangers get no such extension, and nor do systems without epoll.

A client's kernel asks for more only when a segment's worth of its buffer is free, and at least a sixteenth. A client that reads less than that in `http.patience` can't be told from one that has stopped.

## Test

`AnswerStreamTest.aClientThatReadsSlowlyButSteadilyGetsItsWholeAnswer`. In the review's case, the client got all 9.8 MB and `complete`.
Without the fix, the test's answer had no verdict of `complete`.

## Cost

A client with a token can hold an answer for longer by reading slowly. That memory is in its account, and is taken back if others need it.

## Attempts to break it

A reviewer who did not write the fix ran the review's case on the merged code: the client got all 9.8 MB and `complete`. Nothing else was tried.
