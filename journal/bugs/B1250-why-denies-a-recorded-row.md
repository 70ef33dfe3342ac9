# B1250: `why` says that a form's row of release 0.2.0 is not in the answer

- Status: mended
- Promises: P30, P45
- Tests: StandardRulesIT, promise-check/upgrade

## How it showed

The promise check found it in a rolling upgrade from a82eeb51. Rows that an old node had given got 404 at a new one, 14 times in one run. So would a row of a saved record.

## Cause

The forms [gained columns](../reasons.md), and a row had to equal theirs in all of them.

## Fix

`Findings.isNamedBy` lets a row stop before the columns that a terminal's table leaves out. A node of 0.2.0 still denies a row that has the new columns.
While two releases run, the promise check therefore sends and compares only the columns that both have.
