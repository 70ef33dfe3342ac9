# B2044: no mapping reads a minus at the end

- Status: mended
- Promises: P156, P164
- Tests: ValueStylesTest

## How it showed

At 9c8c6f1b, SAP's `0,250-` was refused with the advice to give the style that the mapping already had.

## Fix

A minus straight after the last digit is the sign, in every style. `12,-` is a price of twelve in German, so it is still refused.
