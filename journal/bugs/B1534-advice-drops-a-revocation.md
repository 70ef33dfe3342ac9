# B1534: a refusal's advice drops a revocation that still counts

- Status: mended
- Promises: P140, P157
- Tests: audits/advice_drops_a_revocation.py

## How it showed

An independent test of the feeds found it at 8402eae0. The first sync is refused, and says to map `columns.valid_to` or to ignore the column. With the first, it exits with 0, reports a line whose "Expiry date has passed", and the revoked part passes. It is B666 for a revocation.

## Cause

`Validity.doubt` gives the same advice for every relation, though to leave a revocation out can only make a part pass.

## Fix

For a revocation, the only advice is to ignore the column.
