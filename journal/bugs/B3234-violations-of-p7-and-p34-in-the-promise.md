# B3234: violations of P7 and P34 in the promise check are not explained

- Status: open
- Promises: P7, P34
- Tests: none
- Kind: operations
- Symptom: Violations of P7 and P34 in the promise check are not explained.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Fault: `P7 unvouched` in `crash` and `three-copies`, and `P34 first_version` once more, are not explained. Their histories were not kept.
- Admitted in: B2761; B649; journal/warm-up.md.
- Cause, and a fix: Keep the history of every failed run.
