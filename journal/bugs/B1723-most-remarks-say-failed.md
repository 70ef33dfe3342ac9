# B1723: certificates marked `failed` count, if fewer than half say `OK`

- Status: mended
- Promises: P155, P157
- Tests: audits/most_remarks_say_failed.py, DoubtfulLinesTest

## How it showed

An independent test of the mends to the feeds found it at f6ec40e1. `sync` takes `OK`, `failed`, `failed` under `Audit notes`, and those parts pass. A dry run also takes `OK`, `NOK` and a blank under `Remarks`. 8402eae0 refuses both.

## Cause

The mend of B1598 lets `OK` set rows apart only in a majority, and blanks count against it. `StateWords` knows neither `failed` nor `NOK`.

## Fix

Beside `OK`, any other remark of one word sets its row apart. `failed` is now a word that ends a row.
