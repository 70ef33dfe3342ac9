# B1238: a finding is told as gone from a product when an outdated bill is emptied

- Status: mended
- Promises: P112
- Tests: VerdictsModelTest, MonitorTest

## How it showed

An independent test of the mended verdicts found it at f859535e, with one of 200 seeds of the model. It was not tried on real nodes.

## Cause

The monitor sees a loss by a change in a row's reasons. A non-member's part with no bill had only `unknown_contents`, which an outdated bill gives too.
So it was for every bill that is in doubt but is still followed, as when its maker gives no evidence.

## Fix

Such a row also has the reason `no_bill` once it is known to have no line, unless it is raw.
