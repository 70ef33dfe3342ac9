# B1932: the table of parts leaves a revocation behind, if it is empty or no bill changes

- Status: mended
- Promises: P136, P160, P168
- Tests: audits/empty_table_leaves_a_revocation_behind.py, RevocationNightsTest

## How it showed

An independent test of the mends to the feeds found it at 45a67bf4. It is what B1822 leaves. In one case the table has only its header, so A-77 becomes 500130 again. In the other, a member that makes only raw parts gains `500130,self,A-77`, and syncs `part` and `raw`.

## Cause

`SheetReader` tells the node of a table only if that has a row, and only with bills. `LeftBehindRevocationCheck` returns at once unless `bom` changes.

## Fix

A table of parts counts even with no rows, and a row of `part` or `product` is a place of its number, like a line.
