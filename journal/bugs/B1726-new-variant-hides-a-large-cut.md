# B1726: a new product with the same parts hides a large cut

- Status: mended
- Promises: P210, P158
- Tests: audits/new_variant_hides_a_large_cut.py

## How it showed

An independent test of the mends to the feeds found it at f6ec40e1. DOOR loses 13 of the 15 lines of `bom`, on the night that its variant AFT-DOOR first comes. `sync` exits with 0, and DOOR passes. 0.2.0 and 8402eae0 take it too.

## Cause

The mend of B1590 counts a part as moved if any bill gains it, even one that the shortened assembly does not reach.

## Fix

A part has moved only if its new line is in the shortened bill, or in one that this reaches.
So moving over a tenth of all lines, and at least ten, up or sideways now needs `--allow-removals`.
