# B1993: a title of two lines is taken for a stray quote

- Status: mended
- Promises: P154
- Tests: audits/title_that_begins_with_a_column.py, DoubtfulLinesTest

## How it showed

An independent test of the mends to the feeds found it at ff837007. fae2f5a7 leaves the title out, and reads the bill.

## Cause

`StrayQuotes.checkTitle` takes a title's first line for a header if it names the first column, though it lacks the others.

## Why it stayed open

No mend was tried. That test keeps a stray quote before a header from hiding a row (B1738).

## Fix

A title with no separator between its quotes can hide no row of several fields, so it is taken. See [the decision](../a-contract-for-columns.md).
