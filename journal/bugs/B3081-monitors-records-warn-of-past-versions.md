# B3081: the monitor's records of recalls and screens warn of "past versions"

- Status: open
- Promises: P182, P378
- Tests: clients/monitors_records_warn_of_past_versions.py
- Kind: operations
- Symptom: The monitor's records of recalls and screens warn of "past versions".

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Make a report of one. It has the bold warning that is meant for an asker who chose to look past a revocation, though nobody has written since. `verify` gives it too.
- **Cause:** `Monitor.trace` asks with `repeating`, so the record has `as_of`.
- **Fix:** ask those forms at the latest versions, or let the node leave out of the signed `as_of` each version that was the latest.
