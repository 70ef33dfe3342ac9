# B40: the built-in `contains` displaces a relation, and `2027-12` is a subtraction

- Status: mended
- Promises: P12, P62
- Tests: MisreadTextTest

## How it showed

Both gave complete answers to another question than was meant.

## Cause

An atom can't hold an expression, so the parser took one that did for the built-in test. The lexer knew a month only by its leading zero.

## Fix

Both are refused, with `12/2027` and the like, in queries and in rules that are being installed or checked (`Program.parseNew`). `Program.parse`,
which reads stores, logs and backups, is unchanged, so stored rules keep their meaning.

## Test

`MisreadTextTest.itIsRefusedInQueriesAndNewRulesButNotInStoredOnes` failed for its seven texts without the fix. The case passes.

## Cost

Arithmetic such as `2000/10` needs spaces around the sign. A stored program with one of these texts must be corrected before it is installed again.

## Attempts to break it

A reviewer who did not write the fix tried nine forms of dates, and the two tests inside a negation and an aggregate. All that the documents call mistyped dates were refused. `2027-1` and `1/2027`
are still arithmetic; `MistypedDateTest` demands that of the first form.
