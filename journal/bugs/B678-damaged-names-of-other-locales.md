# B678: only an English spreadsheet's damage to names is noticed

- Status: mended
- Promises: P160
- Tests: files/damaged_names_of_other_locales.py

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

A German spreadsheet turns the parts `3-10` and `03-10` into `03. Okt`. One's certificate covers the other, which has expired, and DOOR passes. Shown in 3 of 3 runs; the control passes.

## Cause

Identifiers.java:25 and the patterns below it know one language's months, and a few errors. Add other languages' forms.

## Fix

The months come from the JDK's names in sixteen languages, and errors are known by their shape. See [the decision](../accounting-for-lines.md).
