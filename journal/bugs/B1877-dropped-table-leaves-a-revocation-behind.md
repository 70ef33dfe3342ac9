# B1877: a mapping that drops its table of parts leaves a revocation behind

- Status: mended
- Promises: P136, P160, P168
- Tests: RevocationNightsTest, RevocationHistoriesTest

## How it showed

It is what the fix of [B1822](B1822-table-moves-a-part-from-its-revocation.md) leaves. The revocation is stored under the maker's number, and the next bills have the buyer's. The test shows that the sync is saved.

## Cause

The node keeps nothing of a table, so that sync has the very rows of a night on which the revoked part is replaced by another.

## Why it was left open at first

To refuse those rows would refuse the usual way to close such a finding. The node would have to store the pairs of numbers that a table gave, which was not tried.

## Fix

The node keeps the numbers that a table turned into revoked ones in `former_number`, and refuses a write that brings one into use. See [the design](../revocations-always-bite.md).
