# B1526: a certificate counts after its `Date of termination`

- Status: open
- Promises: P155, P157
- Tests: audits/date_of_termination_is_ignored.py
- Kind: false-pass
- Symptom: A certificate counts though its line has a past `Date of termination` or `Date voided`, or the remark `Certification suspended`.

## How it showed

An independent test of the feeds found it at 8402eae0. It is B1322 with the same words in another order. `sync` exits with 0, and the part passes. `Termination date` is refused.
A dry run also takes a past day under `Date voided`, `Expired on`, `Lapsed on` and `Ended on`, and the remarks `Certificate is suspended`, `Certification suspended`, `Suspended, see NCR 12` and `Cancelled at client request`.

## Cause

`UnreadColumns.END_OF_A_GRANT` and `StateWords.ENDED` list phrases, and not the words in them.
