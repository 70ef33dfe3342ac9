# B3239: a first sync holds every other write

- Status: open
- Promises: P153
- Tests: none
- Kind: operations
- Symptom: A first sync holds every other write.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Fault: A first sync holds every other write, a revocation too, for 6 to 9 s for each million lines. At a peer with a slash in any part number, each import reads all keys.
- Admitted in: journal/write-costs.md.
- Cause, and a fix: Large; small.
