# B3068: under a supplier's earlier rules, a lost bill resolves a recall at once

- Status: mended
- Promises: P112, P377
- Tests: clients/bill_lost_under_earlier_rules_resolves_a_recall.py, RandomNightsTest

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause comes from reading the code.

- **Steps:** A supplier in between has the rules of 0.3.0, as each has until it runs `rules upgrade`. It loses the bill that leads to a recalled ore. One digest tells of the lost bill, and that the recall and the restricted substance are resolved.
- **Cause:** an `unknown` alert's `Subject` has no reason, and all of that supplier's parts were `unknown` before, so `lastLoss` does not move. By the code, the same holds for a part whose bill is outdated, loops, or is a joined member's.

## Fix

`LostBills` has the portfolio's losses as well as the form's own, and a recall or a screen resolves nothing unless that run's portfolio was complete. Where the portfolio does not reach an unread part, `Sight` audits the product alone. See [One comparison for all forms](../monitor-one-comparison.md).
