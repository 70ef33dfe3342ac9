# B144: `why` gives 400 for a true row if its query has over 128 hidden variables

- Status: mended
- Promises: P30
- Tests: StandardRulesIT

## How it showed

The review of the language noted it without a case. A query with 130 variables that start with `_` was answered, but its row had no proof. This breaks P30 of [the promises](../../acceptance/promises.md).

## Cause

`Prover` first asks for values of the hidden variables, and an answer has at most 128 columns.

## Fix

With more than that, it skips this step and asks for the proof directly.

## Test

`StandardRulesIT.aRowHasAProofHoweverManyHiddenVariablesItsQueryHas` got the refusal without the fix.

## Cost

Such a proof is made for every answer of each call, and so is slower.

## Attempts to break it

A reviewer who did not write the fix asked `why` on real nodes with 127, 128, 129 and 250 hidden variables, each in a call to another peer. The true row had a proof each time, and a false one got 404.
