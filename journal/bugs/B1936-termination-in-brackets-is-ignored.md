# B1936: a certificate with a day under `Date (termination)` counts

- Status: open
- Promises: P155, P157
- Tests: audits/termination_in_brackets_is_ignored.py
- Kind: false-pass
- Symptom: A certificate counts though it has a past day under `Date (termination)`, `Cessation date`, `Closed on` or `Stop date`. The column is only reported as ignored.
- Workaround: Name that column with `columns.valid_to`.

## How it showed

An independent test of the mends to the feeds found it at 45a67bf4. It is what B1821 and B1826 leave. `Termination date` is refused.

## Cause

`END_OF_A_GRANT` knows `termination` only beside `date`, which the brackets part it from. `Validity.PERHAPS_AN_END` has none of these words.
