# B1826: a certificate counts after its `Actual end date`

- Status: open
- Promises: P155, P157
- Tests: audits/earlier_end_is_ignored.py
- Kind: false-pass
- Symptom: A certificate counts though it has a past day under a name such as `Actual end date` or `Revised expiry date`.
- Workaround: Name that column with `columns.valid_to` in the mapping file.

## How it showed

An independent test of the mends to the feeds found it at fae2f5a7. `sync` exits with 0, and the part passes. A dry run also takes a past day under `Expiry`, `Actual expiry`, `End`, `Lapse date` and `Ablaufdatum`. Under `End date` it is refused.

## Cause

`Validity.END` must match the whole name. Starts have the looser `PERHAPS_A_START` (B1525, B1722), but ends have nothing like it.
