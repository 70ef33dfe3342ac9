# B674: a section that names a file stops it from filling its own relation

- Status: mended
- Promises: P153, P164
- Tests: files/section_steals_a_file.py

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

The mapping has a `bom` section with no `file`, which works for bom.csv. Add `part { file = bom.csv … }`. Now `sync bom.csv` exits with 0 and fills only `part`. The bill stays as it was, and DOOR passes without tonight's expired PIN. Shown in 3 of 3 runs; the control passes.

## Cause

Feed.java:140 uses a file's name only if no section claims it. Use both where the relation's own section names no file, or refuse.

## Fix

A file also fills the relation that it is named for, if that has a section with no `file`. With no section, a file that has that relation's columns is refused. See [the decision](../accounting-for-lines.md).
