# B208: after going back to 534a749, versions were swept before their time

- Status: mended
- Promises: P21
- Tests: RetentionTest

## How it showed

A tester of the operator's tools found it on real nodes. With a retention of 40 s and an earlier outage of 55 s, a version that was replaced under 20 s before was gone. This breaks P21 of [the promises](../../acceptance/promises.md).

## Cause

A store marks versions by its own clock, which stands still while it is closed. 534a749 reads those marks as times of the wall clock.

## Fix

When the store's clock lags the wall clock, a pass moves it and all marks forward together. That changes no version's age in this release.

## Test

`RetentionTest.timeThatAStoreWasClosedMakesNoMarkLookOld` fails without the fix.

## Cost

The first pass after a start rewrites the marks, of which there is at most one for each earlier pass.

## Attempts to break it

The tester's first case passes on real nodes: after going back to 534a749, both copies still gave the version 27 s after it was replaced.

A tester also moved the primary's wall clock 20 days forward, then to a day in the past, and then back. With a retention of 32 s, a replaced version could be read at both copies after 37 s, and at neither after 46 s.
