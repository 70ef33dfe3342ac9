# B3962: each raw part that loses a line scans the table behind a derived `lot_input`

- Status: mended
- Promises: P244
- Tests: forms/removed_lines_scan_derived_lot_inputs.py

## How it showed

An independent test gave acme `lot_input(P, L, C, S, H) :- mes(P, L, C, S, H).`, with 50,000 rows, and stored bills. Removing 500 of its 15,000 lines took 8.7 and 11.5 s at 19141604a, and 0.2 and 0.4 s at 7c108c5d.
It takes 0.4 s if those rows are stored in `lot_input`. The times are on four busy cores. It is a regression of the merge e74e0c4df.

## Cause

This is from reading. `BillHistory.keepSources` now calls `FormerSellers.sellersOf` for each listed part that loses a member's line. For a part in `raw`, `form__offers` asks `form__non_member`, which looks up `lot_input(_, _, P, S, _)` by its input. `mes` has no index for that, so each call scans it.

## Fix

The rules are asked only about a part that a non-member supplies too. That is found by `PeerState.valuesBeside`, which lists a derived column once.
