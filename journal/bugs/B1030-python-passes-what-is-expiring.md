# B1030: Python's `passed` is true of an `expiring` answer that lists a part

- Status: mended
- Promises: P213
- Tests: clients/python_passes_what_is_expiring.py

## How it showed

An independent test of the clients found it at a82eeb51. It needs plain use.

A certificate ends in 5 days. `form("expiring", …).passed` is true for 90 days, and so it is for `portfolio-expiring`. Shown in 3 of 3 runs; the control passes.

## Cause

python/peerlog/_answer.py tests only `findings == 0`, for any form, and such a row's `Result` is `pass`. This is B702, for Python. Only `upstream` and `portfolio` are audits.

## Fix

`passed` is false if the verdict counts any part as `expiring`.
