# B3079: `diff` believes a record whose signature is false

- Status: mended
- Promises: P98, P180
- Tests: clients/diff_believes_a_changed_record.py

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Delete a record's finding, and give it the digest that records.md defines. `diff` against yesterday's says "0 rows added, 0 removed", and exits with 0. `verify --offline` exits with 5.
- **Cause:** `DiffCommand` calls `AuditRecord.read`, which checks only the digest.
- **Fix:** call `checkSignature` on a signed record, as `report` and the console's Compare do, and say if one is not signed.

## Fix

`diff` checks the signature of each signed record, and exits with 5 if one is false. It says so if a record is not signed. Whose key signed it is still only for `verify` to say.
