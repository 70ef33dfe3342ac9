# B1033: `verify --offline` exits with 2, and not 5, for a record that was cut short

- Status: mended
- Promises: P111
- Tests: OneVerdictTest

## How it showed

An independent test of the records found it at a82eeb51. It needs an ordinary fault.

A record and its report each lose their last 40 bytes. Both give the exit code for bad arguments. records.md and the command's help promise 5 for all that is not as signed. Shown in 3 of 3 runs; the control passes.

## Cause

`VerifyCommand.call` reads the file before the offline check, and `RecordJson.parse` and `ReportPage.recordIn` call it bad input.

## Fix

With `--offline`, any readable file that is not a sound record exits with 5.

Shown by `OneVerdictTest.aFileThatWasCutShortIsNotAsItWasSigned`.
