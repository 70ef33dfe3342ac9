# B3236: at full size, audits were incomplete beside the night and after a restart

- Status: open
- Promises: P145, P50
- Tests: none
- Kind: overload
- Symptom: At full size, audits were incomplete beside the night and after a restart.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Fault: At full size, an audit of over 800,000 rows ended with `limit` beside the night. After a restart of all nodes, 3,058 audits were incomplete.
- Admitted in: journal/full-size-with-twins.md.
- Cause, and a fix: Not traced. B631 names only refusals.
