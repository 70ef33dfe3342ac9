# B1231: a finding behind a lost bill is resolved when its other use ends

- Status: mended
- Promises: P112
- Tests: MonitorTest

## How it showed

An independent test of the mended verdicts found it at f859535e. It needs plain use.

DOOR has the revoked WIRE directly, and in the waived SPRING. The spring's bill is lost. A night later, the direct line is replaced. The digest resolves WIRE, and has 0 findings. The control passes.

## Cause

`Comparison.addAll` counts a finding as seen if any of its uses is, so the loss seems older than the sighting.

## Fix

A sighting does not count while a bill that was lost after an earlier one is still lost. So a part that is designed out meanwhile stays open until that bill is back, even if it was never in it.

Shown by `MonitorTest.aFindingStaysOutOfSightWhenItsOtherUseEnds`.
