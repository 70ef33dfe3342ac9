# B3073: a recall behind a lost bill is not listed as out of sight

- Status: mended
- Promises: P377, P379
- Tests: clients/recall_behind_a_lost_bill_is_not_listed.py, RandomNightsTest

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause comes from reading the code.

- **Steps:** Lose the bill that leads to a recalled ore. The digest counts the recall, but `out_of_sight` is empty, and its last line says "In all" and not "Last known".
- **Cause:** `Monitor.digest` takes only `comparison.hidden()`.

## Fix

`Comparison` lists them. Each entry of `out_of_sight` gains `reasons` and `note`, which say which of a part's findings it is.
