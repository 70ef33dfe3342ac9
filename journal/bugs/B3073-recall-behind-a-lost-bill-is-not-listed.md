# B3073: a recall behind a lost bill is not listed as out of sight

- Status: open
- Promises: P377, P379
- Tests: clients/recall_behind_a_lost_bill_is_not_listed.py
- Kind: answer
- Symptom: A recall behind a lost bill is not listed as out of sight.

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Lose the bill that leads to a recalled ore. The digest counts the recall, but `out_of_sight` is empty, and its last line says "In all" and not "Last known".
- **Cause:** `Monitor.digest` takes only `comparison.hidden()`.
- **Fix:** let `Alerts` give its held findings too.
