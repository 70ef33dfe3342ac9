# B1524: `expiring` and the monitor miss a certificate whose `valid_to` is near

- Status: mended
- Promises: P74, P147, P166, P186
- Tests: audits/certificates_valid_to_is_not_foreseen.py, DoubtfulLinesTest

## How it showed

An independent test of the feeds found it at 8402eae0. A certificate expires in 900 days, and is terminated in five, under `Valid to`. The mapping has `columns.valid_to`, as a refusal of such a file advises. `expiring` over 30 days has no row, and an audit of the tenth day passes. It is B612 for a certificate.

## Cause

`Validity` uses the day only to choose today's lines, and the row is stored with the later `expires`. By the code, site certificates and waivers fare alike.

## Fix

A certificate, site certificate or waiver is stored with the earlier of its own last day and its line's. If that column is not mapped, and its day is the earlier, the file is refused.
