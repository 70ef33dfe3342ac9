# B722: `sync` keeps the clean half of an imported bill

- Status: mended
- Promises: P177, P153
- Tests: SourcesTest

## How it showed

An independent review of the ways to write facts found it at a82eeb51. It needs plain use.

DOOR is imported with LATCH, and `load` adds the expired PIN. The nightly bom.csv has no line for DOOR. Expected the bill to stay, or to go whole. PIN alone is removed, and DOOR passes. Shown in 3 of 3 runs; the control passes.

## Cause

ImportedLinesCheck.java:122 keeps imported lines, and not the bill that they belong to. Keep the whole bill, or refuse.

## Fix

An imported bill for which the files have no line stays whole, and a warning names each loaded line in it. Importing the document again dropped that line too, and now needs `--force`.
