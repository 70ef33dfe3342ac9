# B1935: a second source under `Supplier 2 name` is not audited

- Status: mended
- Promises: P155, P157
- Tests: audits/second_source_with_a_number_inside_its_name.py, DoubtfulLinesTest

## How it showed

An independent test of the mends to the feeds found it at 45a67bf4. It is what B1827 leaves. A dry run also takes `Supplier B`, `Other supplier`, `Mfr 2`, `2. Lieferant`, `Alternates` and `Substitute`.

## Cause

`UnreadColumns.ANOTHER` finds a number only at the end of a name, and the rest must be a known word for a source.

## Fix

The mark of a second source may stand anywhere in the name, also in brackets, and `Alternates` or `Substitute` is enough alone. A name with no such mark is still only reported as ignored.
