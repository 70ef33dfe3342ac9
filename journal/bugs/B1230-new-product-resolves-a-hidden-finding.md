# B1230: a new product resolves a finding that is out of sight

- Status: mended
- Promises: P112
- Tests: MonitorTest

## How it showed

An independent test of the mended verdicts found it at f859535e. It needs plain use.

The waived SPRING has lost its bill, and the revoked WIRE in it is out of sight. DOOR then goes into the new JET. The digest resolves WIRE, and has 0 findings. The control passes.

## Cause

`LostBills` knows a lost bill by its present products, and the finding has those of the night on which it was seen.

## Fix

While a part's contents are unknown, the state keeps the products that it has left, and it hides findings in those too.

Shown by `MonitorTest.aFindingStaysOutOfSightWhenItsProductGoesIntoAnother`.
