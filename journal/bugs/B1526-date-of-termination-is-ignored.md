# B1526: a certificate counts after its `Date of termination`

- Status: mended
- Promises: P155, P157
- Tests: audits/double_ended_stud_is_refused.py, audits/date_of_termination_is_ignored.py, DoubtfulLinesTest

## How it showed

An independent test of the feeds found it at 8402eae0. It is B1322 with the same words in another order. `sync` exits with 0, and the part passes. `Termination date` is refused.
A dry run also takes a past day under `Date voided`, `Expired on`, `Lapsed on` and `Ended on`, and the remarks `Certificate is suspended`, `Certification suspended`, `Suspended, see NCR 12` and `Cancelled at client request`.

## Cause

`UnreadColumns.END_OF_A_GRANT` and `StateWords.ENDED` list phrases, and not the words in them.

## Fix

`StateWords` has one list of the words that end a row. Beside a certificate or a waiver, they count wherever they stand in a column's name, or in a field that is no name or description.
A state in a word that the list lacks is still only named as ignored: a past day or a remark can't be told by its value.
