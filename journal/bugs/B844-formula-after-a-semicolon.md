# B844: a supplier's text becomes a formula where a spreadsheet's separator is the semicolon

- Status: mended
- Promises: P101
- Tests: clients/formula_after_a_semicolon.py

## How it showed

An independent test of the clients found it at a82eeb51. It needs a hostile member.

A supplier buys from the non-member `Tie;=1+2;well`. The buyer's audit, as CSV from the command line or over HTTP, is read with `;` as the separator, and has the cell `=1+2`. The case uses Python's CSV reader; Excel was not tried. Shown in 3 of 3 runs; the control passes.

## Cause

Quoting guards only the first column from a reader whose separator is not the comma.

## Fix

An apostrophe also goes before a formula that follows a `;`, a tab or a line break. The command line now uses the node's `CsvLines.withoutFormulas`.
