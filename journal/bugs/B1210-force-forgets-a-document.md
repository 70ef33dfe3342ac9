# B1210: `--force` for a product's last imported line takes it out of the portfolio

- Status: mended
- Promises: P175, P177
- Tests: SourcesTest

## How it showed

An independent test of imports found it at f859535e. It needs plain use.

WING is imported with one expired PIN. The files give that line another quantity, and the refusal advises `--force`. With it, WING leaves `product`. After a forced import in place of the sync, a later revision also deletes the bill. And the same document, imported again, counts as a first one and erases the lines that the files added.

## Cause

Only its lines recorded that a product has a document.

## Fix

Whatever replaces a product's own lines by force records that it `is described`. That row keeps its bill from being dropped, and makes its next document a later one.
