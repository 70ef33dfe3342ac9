# B2252: the advised line breaks a mapping that says `manifest = NAME`

- Status: mended
- Promises: P157
- Tests: ColumnContractTest

## How it showed

A manifest had a column `md5`. With `manifest.ignore = ["md5"]` pasted as advised, the mapping was refused: "this value would be lost". So it was for `vendors` and `parts`.

## Cause

In HOCON an object takes the place of an earlier text.

## Fix

Those lines are parsed apart, and added once the name has become a section.
