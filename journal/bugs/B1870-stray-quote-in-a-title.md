# B1870: a stray quote in a title swallows a page of rows

- Status: mended
- Promises: P153, P157
- Tests: audits/stray_quote_in_a_title.py, DoubtfulLinesTest

## How it showed

A reading of the code suspected it, and it was reproduced at fae2f5a7. A report repeats its header on each page. Its title begins with a quote, and a row of the first page ends in an inch mark. `sync` exits with 0, that page is reported as a title, and DOOR passes without its failing PIN.

## Cause

Only the header and the lines below it were searched for swallowed rows.

## Fix

A title is refused if a later line inside its quotes has the name of the first column that is read, or is a row with a day or a number. `multiline = true` chooses the other reading.
