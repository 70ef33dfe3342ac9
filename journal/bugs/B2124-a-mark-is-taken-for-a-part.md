# B2124: `~` and a line of dashes are taken for parts

- Status: mended
- Promises: P160
- Tests: IdentifiersTest, RowCountsTest

## How it showed

At 9c8c6f1b, KiCad's `~` for "none" was loaded as a part number, and accepted under a non-member's site certificate. The dashes that SQL tools print under a header became a product.

## Fix

The check `names` refuses a name of marks alone, but for a lone `*`. Dashes straight below a header are no row.
KiCad's `-- mixed values --` has words, and only a list could tell it from a name. It still loads, unless the mapping lists it under `blank`.
