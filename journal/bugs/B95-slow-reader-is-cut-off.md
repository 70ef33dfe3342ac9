# B95: a client that reads steadily but slowly is cut off

Status: open

## How it showed

At 8 to 32 KB a second, the answer was abandoned after 31 s, with no verdict. At 100 KB a second it was whole. This breaks P56 of [the promises](../../docs/promise-list.md).

## Cause

`AnswerStream` takes only a drained socket for progress, and Linux reports that when a third of up to 4 MB is free.

## Fix

None has been made. The next thing to try: set `TCP_NOTSENT_LOWAT`, or look at the acknowledged bytes.

## Test

`acceptance/cases/run.py B95` runs `transport/steady_slow_reader_is_cut_off.py`, which CI expects to fail.
