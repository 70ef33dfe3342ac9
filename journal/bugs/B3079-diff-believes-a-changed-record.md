# B3079: `diff` believes a record whose signature is false

- Status: open
- Promises: P98, P180
- Tests: clients/diff_believes_a_changed_record.py
- Kind: security
- Symptom: `diff` believes a record whose signature is false.

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Delete a record's finding, and give it the digest that records.md defines. `diff` against yesterday's says "0 rows added, 0 removed", and exits with 0. `verify --offline` exits with 5.
- **Cause:** `DiffCommand` calls `AuditRecord.read`, which checks only the digest.
- **Fix:** call `checkSignature` on a signed record, as `report` and the console's Compare do, and say if one is not signed.
