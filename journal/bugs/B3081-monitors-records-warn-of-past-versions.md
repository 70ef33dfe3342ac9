# B3081: the monitor's records of recalls and screens warn of "past versions"

- Status: mended
- Promises: P182, P378
- Tests: clients/monitors_records_warn_of_past_versions.py, MonitoredTracesTest

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause comes from reading the code.

- **Steps:** Make a report of one. It has the bold warning that is meant for an asker who chose to look past a revocation, though nobody has written since. `verify` gives it too.
- **Cause:** `Monitor.trace` asks with `repeating`, so the record has `as_of`.

## Fix

Those forms are asked at the latest versions. If one has parts whose makers' rules are too old, and a member has written since the portfolio, it is asked again at the portfolio's versions, since only that shows their lost bills. That second record's warning is true.
