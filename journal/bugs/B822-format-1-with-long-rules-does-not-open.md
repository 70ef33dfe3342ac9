# B822: a format-1 store or backup does not open if its rules ever passed 8 KiB

- Status: mended
- Promises: P43, P45
- Tests: operations/format_1_with_long_rules_does_not_open.py

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs plain use.

A format-1 peer has rules of 9 KB. After the upgrade both copies stop, with "… is not between 0 and 8192; restart the node", and `restore` refuses its backup likewise. It is enough that a past version had such rules. The earlier build then does not start, since the tokens' file was rewritten. Shown in 3 of 3 runs; the control passes.

## Cause

`FormatOne` read the program with a fact's limit on texts.

## Fix

The conversion reads a program with a program's limit. Any other failure leaves the folder as it was (B818).
