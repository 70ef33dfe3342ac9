# B1724: flags under `Plant (in scope)` are taken for codes

- Status: mended
- Promises: P155, P157
- Tests: audits/flags_are_taken_for_codes.py, DoubtfulLinesTest

## How it showed

An independent test of the mends to the feeds found it at f6ec40e1. `sync` exits with 0, and the part marked `N` passes. A dry run also takes `X` beside a blank under `Revision (current)`. 8402eae0 refuses both.

## Cause

The mend of B1327 matches `UnreadColumns.CODES` against the name less its brackets, and needs no value that is not a flag.

## Fix

A name with brackets is never that of a column of codes.
