# B1934: a column's name of two lines is taken for a stray quote

- Status: open
- Promises: P154
- Tests: audits/wrapped_header_is_refused.py
- Kind: operations
- Symptom: product.csv is refused if its first column is not read, and has a name of two lines.
- Workaround: Say `multiline = true` in the mapping file.

## How it showed

An independent test of the mends to the feeds found it at 45a67bf4. fae2f5a7 saves it. So it does a name of two lines in `Plant,id,name,Family`, and an address that ends in `1 Main St, Springfield, IL, 62701` in a bill, which are refused too.

## Cause

Since the mend of B1738, `StrayQuotes.hasALaterRow` takes a header's first line to stand alone. Here that line lacks `id`, so the file has no second reading.
