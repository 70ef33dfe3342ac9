# B66: a lost ACCEPT locks a link out

- Status: mended
- Promises: P34, P38
- Tests: RefusalTest

## How it showed

One connection went silent just as ACCEPT was sent. About 70 good connections were then dropped as duplicates, and a query of 30 s called a live peer `unreachable`. This breaks P34, P38 of [the promises](../../acceptance/promises.md).

## Cause

`Link` counts a loss only when a session is lost, so a new offer does not supersede the old, and the old session is never probed.

## Fix

The chooser probes the connection that it has whenever it refuses an offer. If that connection is silent, it is closed after `links.patience`, and the next offer is taken.

## Test

`RefusalTest.aLostAcceptDoesNotLockTheLinkOut`, in `transport.mesh`. The review's case passes.
Without the fix, the test saw no ping.

## Cost

One ping when two nodes dial each other at the same moment.

## Attempts to break it

A reviewer who did not write the fix ran the review's case on the merged code, and it passed. Nothing else was tried.
