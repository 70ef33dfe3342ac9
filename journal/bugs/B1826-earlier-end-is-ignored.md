# B1826: a certificate counts after its `Actual end date`

- Status: mended
- Promises: P155, P157
- Tests: audits/earlier_end_is_ignored.py, DoubtfulLinesTest

## How it showed

An independent test of the mends to the feeds found it at fae2f5a7. `sync` exits with 0, and the part passes. A dry run also takes a past day under `Expiry`, `Actual expiry`, `End`, `Lapse date` and `Ablaufdatum`. Under `End date` it is refused.

## Cause

`Validity.END` must match the whole name. Starts have the looser `PERHAPS_A_START` (B1525, B1722), but ends have nothing like it.

## Fix

In a file of certificates or waivers, a column with any word for an end is refused if it has a day before the row's own last day, unless its name speaks of an audit, a plan or an earlier certificate.
To refuse every past day would refuse `Printed` and `Last changed`. So a name with none of those words is still only reported as ignored.
