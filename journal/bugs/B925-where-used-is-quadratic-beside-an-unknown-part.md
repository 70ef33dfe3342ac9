# B925: `where-used` is quadratic if a much-used part has unknown contents

- Status: mended
- Promises: P50, P74
- Tests: FormWorkTest

## How it showed

An independent test of size and load found it at a82eeb51. It needs plain use.

60,000 products have a rivet that its maker has not listed in `raw`. `where-used` for any other part ends with `deadline` and no rows, also at 30 s. An answer of as many rows for a raw rivet takes 5 s. The case has heaps of 1 GiB. Shown in 3 of 3 runs; the control passes.

## Cause

WhereUsed.java:300 calls `doubtAbout(cause)` for every row, and each call lists all the cause's uses again, in `Bills.supplies`. Keep each cause's doubt.

## Fix

`WhereUsed` keeps each cause's words.

Shown by `FormWorkTest.aRecallLooksOnceAtAMuchUsedPartWithUnknownContents`.
