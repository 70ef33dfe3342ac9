# B680: punctuation hides a column of status

- Status: mended
- Promises: P155
- Tests: files/status_column_with_punctuation.py

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

A certificate's column `Valid` with No is refused. Called `Valid?`, it is only named as ignored, and the certificate counts. So it is with `Status:`, `Status code`, `Certificate revoked` and `Valid to (UTC)`. The manual does say that only common names are known. Shown in 3 of 3 runs; the control passes.

## Cause

UnreadColumns.java:52 and Validity match whole names, punctuation included. Match words. UnitNames misses `UOM (Items)` likewise, and adds grams to kilograms. `standard` and `raw` are not watched at all.

## Fix

Every unread column of a table that can pass a part is judged by its values, whatever its name: a word that ends a row, or marks that only some rows have. Names are matched by their letters, and a column with none is known by its number. See [the decision](../accounting-for-lines.md).
