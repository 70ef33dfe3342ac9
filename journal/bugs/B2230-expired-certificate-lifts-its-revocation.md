# B2230: an expired certificate with a later day of issue lifts its own revocation

- Status: mended
- Promises: P158
- Tests: RevocationNightsTest

## How it showed

A revoked certificate expired, and a later export gave the day of printing as its day of issue. The write needed no flag, and the status went from `revoked` to `expired`, which a buyer's waiver accepted. If the part then left and came back, it passed on the site's certificate. Of 200 random histories on real nodes, 23 ended so.

## Cause

The gate watched only certificates that had not expired. And any certificate issued after a revocation lifted it, even one issued after its own last day.

## Fix

The gate watches an expired certificate too, until another lifts the revocation. One that never held lifts nothing.
