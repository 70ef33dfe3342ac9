# B606: a mapping section that matches no file silently keeps last night's facts

- Status: mended
- Promises: P153, P164
- Tests: caveats/section_without_a_file.py

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

The mapping has `revoked { file = … }`. Tonight's export lacks that file. `sync` exits with 0 and does not mention it, and the audit passes on old facts. Shown in 3 of 3 runs; the control passes. Admitted: a progress report.

## Cause

Mapping.java:86 goes from files to sections, and never back. Fix: `sync` refuses a section whose `file` matches nothing, unless it is marked optional.

## Fix

`sync` refuses a section that finds no file. `load`, which replaces nothing, names it. See [the decision](../accounting-for-lines.md).
