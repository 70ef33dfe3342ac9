# B1733: a member's own unit refuses an unchanged document

- Status: open
- Promises: P153, P175
- Tests: audits/own_unit_refuses_the_same_document.py
- Kind: operations
- Symptom: An unchanged document needs `--force` if you wrote its line's unit to `bom_unit`, or loaded that with 0.2.0.
- Workaround: Load the line with its unit from a file.

## How it showed

An independent test of the mends to the feeds found it at f6ec40e1. The document has never had a unit. After a row of `bom_unit` is written, its next import is refused, and the refusal offers to count pieces. 0.2.0 and 8402eae0 keep the unit.
It is refused too on a folder where 0.2.0 synced the line in grams and then imported the document, until that file is synced again.

## Cause

The mend of B1594 takes a unit for the document's if no other source is recorded for the line.

## Why it is open

Nothing records who gave a unit, so the stored rows are the same as in B1594, where keeping it gives wrong totals. A mend needs a new kind of row in `imported`. None was tried.
