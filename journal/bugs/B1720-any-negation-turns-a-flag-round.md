# B1720: a certificate marked under `Withdrawn (do not use)` counts

- Status: mended
- Promises: P155, P157
- Tests: audits/any_negation_turns_a_flag_round.py, DoubtfulLinesTest

## How it showed

An independent test of the mends to the feeds found it at f6ec40e1. `sync` takes `X` under `Withdrawn (do not use)`, and the part passes. A dry run also takes `Yes` under `Suspended for non-conformance`, and `X` under `Cancelled / not renewed`. 0.2.0 and 8402eae0 refuse all three.
`No` under `Suspended for non-conformance` is now refused. A blank beside `X` under `Not revoked` or `Not blocked` is now taken.

## Cause

Since the mend of B1526 and B1592, `UnreadColumns.watch` turns a flag round for a negation anywhere in its name. It then returns before the column's marks are compared.

## Fix

A negation turns only the word after it round. Under a name such as `Not revoked`, any mark is refused until the mapping says what it means.
