# B467: every large load rebuilds one of two replicas

- Status: mended
- Promises: P114
- Tests: ThreeCopiesTest

## How it showed

On three real nodes with no fault, each load of 400,000 rows left one replica out, which then got the whole store. The simulation saw only that it caught up.

## Cause

That replica had joined an epoch which the other had opened, and it refused a part from any epoch but that of its own meeting.

## Fix

One of two replicas takes parts, as it does entries, from the epoch that it has joined.
