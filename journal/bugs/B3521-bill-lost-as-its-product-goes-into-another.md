# B3521: a bill that is lost as its product goes into another resolves what was in it

- Status: mended
- Promises: P377, P112
- Tests: MonitorTest, RandomNightsTest

## How it showed

It was found by reading `Comparison`, while that was given the recalls, and a test showed it.

In one night a pump loses its bill, and the jet that has it goes into a new product. The failing gasket inside the pump is told as resolved.

## Cause

The finding names the jet, and the pump's new row names only the new product. `formerProducts` needs an earlier row, and a part that passed has none.

## Fix

If any bill has been lost since a finding was seen, `Sight` audits the product that the finding has left, and looks for that part there.
