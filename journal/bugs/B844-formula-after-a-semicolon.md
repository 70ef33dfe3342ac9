# B844: a supplier's text becomes a formula where a spreadsheet's separator is the semicolon

- Status: open
- Promises: P101
- Tests: clients/formula_after_a_semicolon.py
- Kind: security
- Symptom: A supplier's text becomes a formula where a spreadsheet's separator is the semicolon.

## How it showed

An independent test of the clients found it at a82eeb51. It needs a hostile member.

A supplier buys from the non-member `Tie;=1+2;well`. The buyer's audit, as CSV from the command line or over HTTP, is read with `;` as the separator, and has the cell `=1+2`. The case uses Python's CSV reader; Excel was not tried. Shown in 3 of 3 runs; the control passes.

## Cause

Format.java:35 and CsvLines.java:20 guard against this by quoting the field. But to such a reader, a quote after a comma is in mid-cell, so only the first column is guarded. console/record/csv.js has the same rule. Put the apostrophe after each `;`, tab and line break too.
