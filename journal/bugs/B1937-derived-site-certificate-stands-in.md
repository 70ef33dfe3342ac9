# B1937: a moved day of issue lifts a revocation, if a derived site certificate has the old days

- Status: mended
- Promises: P136, P158
- Tests: audits/derived_site_certificate_stands_in.py

## How it showed

An independent test of the mends to the feeds found it at c981a988. It is what B1930 leaves. fae2f5a7 refuses the file.

## Cause

The mend of B1873 no longer looks for the old row in the files. That of B1930 asks the rules without the stored rows of `site_certificate`, but a derived one stays, and is taken for the old row.

## Fix

The plain test of B1736 is back beside the one that asks the rules: a stored row of `certificate` that the write does not give is left out, whatever else grants the same days.
