# B3069: `lead` becomes `Pb`, and the monitor says "resolved" and keeps no trace of it

- Status: mended
- Promises: P355, P378, P186
- Tests: clients/monitor_hides_the_declared_values.py, MonitoredTracesTest

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause comes from reading the code.

- **Steps:** A maker changes its declaration from `lead` to `Pb` or `n/a`. The digest has "1 resolved". It never shows declared values, and the monitor keeps no record of a screen or a recall that has no finding. So the one guard against synonyms is absent, and no signed record shows the resolution.
  `peerlog diff` of two screens whose values differ says "0 rows added, 0 removed", and `verify` without `--offline` shows no values either.
- **Cause:** `Alerts.addScreen` does not read `values`. `Monitor.trace` keeps a record only if a row is told.

## Fix

Each digest has the declared values, and marks those that the topic's last screen lacked. Every record is kept, and is named in `other_records`. `diff` shows both records' values if they differ, and `verify` shows the record's. It costs a record for each form and night.
