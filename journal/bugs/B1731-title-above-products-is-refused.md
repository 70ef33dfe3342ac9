# B1731: a title above a list of products is refused

- Status: mended
- Promises: P154
- Tests: audits/title_above_products_is_refused.py, DoubtfulLinesTest, LeftOutLinesTest

## How it showed

An independent test of the mends to the feeds found it at f6ec40e1. `Acme Aerospace Ltd` is refused above `id,Family`, where every family is `K7`. So is `Exported on 9 January` above `ID` and sorted numbers from `K-7731`. 0.2.0 and 8402eae0 take both.

## Cause

The mend of B1591 asks whether any column is sorted. A title's blank comes first in every column, and equal values are in order, however long the file is.

## Partial fix

A column with a single value no longer counts as sorted.
`Exported on 9 January` above sorted numbers stays refused. A product `AFT CARGO DOOR` would be sorted to the same place, and losing it is a false pass (B1591).

## Fix

The guesses from order are deleted. A phrase with small letters above single words is a title, unless the peer has a part, bill or product of that name, which the gate checks. See [the decision](../a-contract-for-columns.md).
