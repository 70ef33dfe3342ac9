# B703: `expiring` takes a negative period

- Status: mended
- Promises: P147
- Tests: AcceptedFindingsTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

`expiring PIN -5` exits with 0 and gives the all-clear, for a certificate that ends today. `monitor --days` refuses the same. Shown in 3 of 3 runs; the control passes.

## Cause

form/Form.java:316 takes any whole number, for `portfolio-expiring` too. Refuse one below 0.

## Fix

`Form` refuses a period below 0, for every form that looks ahead.

Shown by `AcceptedFindingsTest.aPeriodCannotBeNegative`.
