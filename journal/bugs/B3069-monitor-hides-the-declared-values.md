# B3069: `lead` becomes `Pb`, and the monitor says "resolved" and keeps no trace of it

- Status: open
- Promises: P355, P378, P186
- Tests: clients/monitor_hides_the_declared_values.py
- Kind: false-pass
- Symptom: `lead` becomes `Pb`, and the monitor says "resolved" and keeps no trace of it.

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** A maker changes its declaration from `lead` to `Pb` or `n/a`. The digest has "1 resolved". It never shows declared values, and the monitor keeps no record of a screen or a recall that has no finding. So the one guard against synonyms is absent, and no signed record shows the resolution.
  `peerlog diff` of two screens whose values differ says "0 rows added, 0 removed", and `verify` without `--offline` shows no values either.
- **Cause:** `Alerts.addScreen` does not read `values`. `Monitor.trace` keeps a record only if a row is told.
- **Fix:** keep each topic's values in the state, and tell of each new one. Keep every record, and name them in the digest. Let `diff` and `verify` show the signed values.
