# B721: `--force` for one line drops every imported product

- Status: mended
- Promises: P177, P161
- Tests: SourcesTest

## How it showed

An independent review of the ways to write facts found it at a82eeb51. It needs plain use.

DOOR and WING are imported, and WING has the expired PIN. bom.csv changes one quantity of DOOR. The refusal names that line, and advises `--force`. With it, WING loses its bill and leaves `product`, and the portfolio has no findings. Only the counts show it. Shown in 3 of 3 runs; the control passes.

## Cause

ImportedLinesCheck.java:40 returns before it keeps the bills and lists for which the files have no line. Let that flag lift only the refusal.

## Fix

A sync keeps the same rows with and without `force`. The flag only lifts the refusal. A forced import likewise takes over only the bills that its refusal listed.
