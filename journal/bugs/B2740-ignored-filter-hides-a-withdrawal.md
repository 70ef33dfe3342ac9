# B2740: a filter whose column is in `ignore` too hides a withdrawal, or a line of a bill

- Status: mended
- Promises: P157
- Tests: ColumnContractTest, files/ignored_filter_hides_a_withdrawal.py

A first refusal has the user paste `ignore = ["Revoked on"]`. If they later filter by that column and leave the line, the revoked rows were left out, and the site's certificate covered their parts.
In a bill, `only.Use = P` with that column in `ignore` dropped the lines of any new value. It is one of the shapes that [B2301](B2301-withdrawals-that-the-contract-misses.md) left.

## Cause

`ignore` had two more meanings, which nobody chose by pasting it: that a column's values withdraw nothing, and that `only` need not list them.

## Fix

The first now has its own key, `not_withdrawn`, which lists values, so a new one is refused. The second holds only for an `only` of blanks, whose other values are dates that nobody could list.
