# B3601: after an upgrade, the monitor resolves a recall behind a bill that was lost under 0.4.0

- Status: mended
- Promises: P112, P377, P378
- Tests: MonitoredTracesTest, clients/upgraded_monitor_resolves_behind_a_lost_bill.py

## How it showed

An independent test of the fixes found it at 2e8d5a67. It is B3067, carried over by the state. The cause comes from reading the code.

- **Steps:** ORE is in DOOR SN-1 by way of PIN, and in HATCH by way of BOLT, and the monitor of 0.4.0 tells of both. PIN's bill is lost, and 0.4.0 runs again. This release's first digest says "no change", with nothing out of sight. BOLT gets another material, and the next says "2 resolved", while PIN's bill is still lost.
- **Control:** all runs are this release's. The findings stay open.

## Cause

0.4.0 has already dropped SN-1 from `affected` and raised `seen`, untold. `SecondStateFormat.opened` takes both as they are, so the finding has no use in DOOR, and was "seen" after the loss.

## How it was mended

The migration finds the bills that were lost while each alert was open. It sets the finding's `seen` to before the first, and keeps those bills' products with it. The finding stays open, as out of sight, while one of them may hide it.
`anAlertOfTheSecondFormatStaysOpenBehindABillThatWasLostWhileItWasOpen` failed without the fix.

**Cost:** the state does not say which uses were dropped, so a finding that was never in those products waits for the bill too.
The state names no product for a lost bill that is in neither the audit nor a screen, so that one holds only the uses that the state still has.
