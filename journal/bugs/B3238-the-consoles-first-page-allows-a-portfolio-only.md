# B3238: the console's first page allows a portfolio only 30 s

- Status: open
- Promises: P215, P103
- Tests: none
- Kind: operations
- Symptom: The console's first page allows a portfolio only 30 s.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Fault: The console's first page allows a portfolio 30 s, so a member of the brief's size can't use it.
- Admitted in: journal/a-new-users-trial.md.
- Cause, and a fix: A constant. Small.
