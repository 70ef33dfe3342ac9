# B1934: a column's name of two lines is taken for a stray quote

- Status: mended
- Promises: P154
- Tests: audits/wrapped_header_is_refused.py

## How it showed

An independent test of the mends to the feeds found it at 45a67bf4. fae2f5a7 saves it. So it does a name of two lines in `Plant,id,name,Family`, and an address that ends in `1 Main St, Springfield, IL, 62701` in a bill, which are refused too.

## Cause

Since the mend of B1738, `StrayQuotes.hasALaterRow` takes a header's first line to stand alone. Here that line lacks `id`, so the file has no second reading.

## Fix

A header's first line stands alone only if it reaches every column that is read.
The other two files do have a second reading, in which each line is a row. They are refused as in B1739, and `multiline = true` chooses.
