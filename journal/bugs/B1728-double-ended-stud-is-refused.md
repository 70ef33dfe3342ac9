# B1728: a certificate is refused for a harmless remark

- Status: mended
- Promises: P154, P155
- Tests: ColumnContractTest, DoubtfulLinesTest

## How it showed

An independent test of the mends to the feeds found it at f6ec40e1. Also refused: `Wire-locked nut` under `Material text`, `Open-ended spacer` under `PARTNAME`, a renewal's remark `Replaces expired certificate 4411`, and a waiver's `Granted since the certificate expired`.
So are a past day under `Last audit ended`, 3 under `Rejected lots`, and in `raw` a count of 1 under `Blocked stock` or `Rejected qty`. 0.2.0 and 8402eae0 take them all.

## Cause

The mend of B1526 looks for the words anywhere, even after a hyphen, in every column but those with eight names.

## Partial fix

The names of parts, `Last audit ended` and small counts under names such as `Blocked stock` are now taken; DoubtfulLinesTest has them.
Remarks stay refused. `Granted since the certificate expired` and `Not granted since the certificate expired` share their words, so a rule on words that takes the first risks a false pass (B1526).

## Fix

A remark is refused only if its whole value is `revoked`, `withdrawn` or `suspended`. Any other column is refused once, by its name, and never for a value. See [the decision](../a-contract-for-columns.md).
