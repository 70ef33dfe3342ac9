# B818: a format-1 store is converted before its rules are read, and then no release opens it

- Status: mended
- Promises: P200, P45
- Tests: operations/format_1_is_converted_before_its_rules_are_read.py, MistypedDateTest

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs plain use.

The store's rules compute `24/12/10`, which its build accepted. After the upgrade both copies stop: "It has been left as it is; run the release that wrote it". But the store is now in format 4, and the earlier build does not even start, since the tokens' file was rewritten too. Shown in 3 of 3 runs; the control passes.

## Cause

The database was replaced with no check that its rules parse, and the lexer refused stored rules that format 1 allowed.

## Fix

Stored rules are read without the checks for mistyped dates, as `Strictness` says. A conversion reads its result's rules before it replaces anything. A start first rehearses every conversion, so a failure comes before the tokens or any other store are rewritten. A first start on format 1 therefore copies each store twice.
