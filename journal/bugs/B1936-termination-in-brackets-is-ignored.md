# B1936: a certificate with a day under `Date (termination)` counts

- Status: mended
- Promises: P155, P157
- Tests: audits/termination_in_brackets_is_ignored.py, DoubtfulLinesTest

## How it showed

An independent test of the mends to the feeds found it at 45a67bf4. It is what B1821 and B1826 leave. `Termination date` is refused.

## Cause

`END_OF_A_GRANT` knows `termination` only beside `date`, which the brackets part it from. `Validity.PERHAPS_AN_END` has none of these words.

## Fix

Those words count as ends too. No list of words is whole, but to refuse every past day would refuse `Printed` and `Last changed` (B1826).
