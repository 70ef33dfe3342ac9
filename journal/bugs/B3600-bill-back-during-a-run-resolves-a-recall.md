# B3600: a bill that comes back during the monitor's run, and is lost again, resolves a recall

- Status: mended
- Promises: P112, P377, P378
- Tests: clients/bill_back_during_a_run_resolves_a_recall.py

## How it showed

An independent test of the fixes found it at 2e8d5a67. The cause comes from reading the code.

- **Steps:** PIN has no bill at run 1. Its bill, with the recalled ORE, is loaded in run 2, after the portfolio and before the recalls. Digest 2 has "new recall" and "new screen". The bill is lost again, and digest 3 has "resolved recall" and "resolved screen", though the notice stands.
- **Control:** the same load just before run 2. Both findings then stay open, as out of sight.
- A finding that was known before the first loss is held rightly. The case times the load with a relay; on a large portfolio the window is the length of the walk.

## Cause

`Monitor.trace` asks at the latest versions, and repeats at the portfolio's only if a row is unread. So the portfolio has PIN as lost since run 1, while the new finding gets `seen` = 2.
In run 3 the audit's row is unchanged, `Losses.openedInTrace` takes its `unknownSince` of 1, and `LostBills` counts only losses after `seen`.

## Fix

If a recall or a screen has read later versions than the portfolio, its findings count as seen before each bill that the portfolio has as lost in their products.
