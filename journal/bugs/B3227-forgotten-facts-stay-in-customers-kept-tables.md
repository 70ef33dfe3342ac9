# B3227: forgotten facts stay in customers' kept tables

- Status: open
- Promises: P109
- Tests: none
- Kind: security
- Symptom: Forgotten facts stay in customers' kept tables.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Fault: Forgotten facts stay on customers' disks, in kept tables, until they are evicted.
- Admitted in: SECURITY.md; http-api.md.
- Cause, and a fix: By design: a member can save any answer. P109 should say so.
