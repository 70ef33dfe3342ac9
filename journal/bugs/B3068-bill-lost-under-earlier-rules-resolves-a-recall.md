# B3068: under a supplier's earlier rules, a lost bill resolves a recall at once

- Status: open
- Promises: P112, P377
- Tests: clients/bill_lost_under_earlier_rules_resolves_a_recall.py
- Kind: false-pass
- Symptom: Under a supplier's earlier rules, a lost bill resolves a recall at once.

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** A supplier in between has the rules of 0.3.0, as each has until it runs `rules upgrade`. It loses the bill that leads to a recalled ore. One digest tells of the lost bill, and that the recall and the restricted substance are resolved.
- **Cause:** an `unknown` alert's `Subject` has no reason, and all of that supplier's parts were `unknown` before, so `lastLoss` does not move. By the code, the same holds for a part whose bill is outdated, loops, or is a joined member's.
- **Fix:** use the portfolio's `LostBills`, which sees that loss in the same run.
