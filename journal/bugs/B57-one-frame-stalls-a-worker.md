# B57: one frame holds a worker for up to 23 s

Status: open

## How it showed

With one frame for each worker, local queries got 429 for 9 to 23 s. This breaks P90 of [the promises](../../docs/promise-list.md).

## Cause

`Terms` and `Route` fill tables whose hash has no secret, and `Reporter` repeats the terms for each of 60,000 return addresses.

## Fix

None has been made. The next thing to try: limit those lists to about the directory's size.

## Test

`acceptance/cases/run.py B57` runs `security/one_frame_stalls_a_worker.py`, which CI expects to fail.
