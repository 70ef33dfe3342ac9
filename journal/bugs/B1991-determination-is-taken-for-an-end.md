# B1991: a certificate with a `Date of determination` is refused

- Status: mended
- Promises: P154
- Tests: DoubtfulLinesTest

## How it showed

An independent test of the mends to the feeds found it at 34c0b499. fae2f5a7 takes the file.

## Cause

Since the mend of B1936, `Validity.PERHAPS_AN_END` finds `terminat` inside any word.

## Fix

It does not count after `de`. `Determination date` still needs `ignore` in the mapping file, as it did at fae2f5a7.
