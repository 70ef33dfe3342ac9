# B3240: `why` of a settled row waits for an unrelated supplier

- Status: open
- Promises: P30
- Tests: none
- Kind: operations
- Symptom: `why` of a settled row waits for an unrelated supplier.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Fault: `why` of a settled row takes 22 s while an unrelated supplier is down.
- Admitted in: B2067.
- Cause, and a fix: `Prover` judges the row only at the form's deadline. Small.
