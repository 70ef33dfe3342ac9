# B208: after going back to 534a749, versions were swept before their time

Status: mended

## How it showed

A tester of the operator's tools found it on real nodes. With a retention of 40 s and an earlier outage of 55 s, a version that was replaced under 20 s before was gone. This breaks P21 of [the promises](../../docs/promise-list.md).

## Cause

A store marks versions by its own clock, which stands still while it is closed. 534a749 reads those marks as times of the wall clock.

## Fix

When the store's clock lags the wall clock, a pass moves it and all marks forward together. That changes no version's age in this release.

## Test

`RetentionTest.timeThatAStoreWasClosedMakesNoMarkLookOld` fails without the fix.

## Cost

The first pass after a start rewrites the marks, of which there is at most one for each earlier pass.
