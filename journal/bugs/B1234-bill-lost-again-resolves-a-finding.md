# B1234: a bill that is lost again after an incomplete audit resolves what was in it

- Status: mended
- Promises: P112
- Tests: MonitorTest

## How it showed

An independent test of the mended verdicts found it at f859535e. It needs an ordinary fault.

The waived SPRING has no bill. It is back on a night whose audit is incomplete, and the revoked WIRE in it is told. The next night it is lost again, and the digest resolves WIRE. The control passes.

## Cause

An incomplete audit leaves the spring's row as it was, so the second loss has the run of the first, which is before WIRE was seen.

## Fix

What an incomplete audit finds counts as seen before each bill that is lost in its products.

Shown by `MonitorTest.aBillThatWasBackOnlyInAnIncompleteAuditIsLostAgain`.
