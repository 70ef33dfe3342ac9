# B3601: after an upgrade, the monitor resolves a recall behind a bill that was lost under 0.4.0

- Status: open
- Promises: P112, P377, P378
- Tests: clients/upgraded_monitor_resolves_behind_a_lost_bill.py
- Kind: false-pass
- Symptom: If a bill is lost when the monitor's state goes to format 3, a recall or a screen that it hides is "resolved" once its other uses end. No digest says that the hidden serial number left it.
- Workaround: Upgrade the monitor when no bill is lost, or check such a "resolved" with `peerlog recalls`.

## How it showed

An independent test of the fixes found it at 2e8d5a67. It is B3067, carried over by the state. The cause comes from reading the code.

- **Steps:** ORE is in DOOR SN-1 by way of PIN, and in HATCH by way of BOLT, and the monitor of 0.4.0 tells of both. PIN's bill is lost, and 0.4.0 runs again. This release's first digest says "no change", with nothing out of sight. BOLT gets another material, and the next says "2 resolved", while PIN's bill is still lost.
- **Control:** all runs are this release's. The findings stay open.

## Cause

0.4.0 has already dropped SN-1 from `affected` and raised `seen`, untold. `SecondStateFormat.opened` takes both as they are, so the finding has no use in DOOR, and was "seen" after the loss.

## A possible fix

At the migration, if the state has a lost bill, hold each recall and screen that was open until that bill is back. Or have the first digest name the bills that were lost, and say that earlier findings behind them may have been dropped. At least say so in the upgrade steps.
