# B3233: with one of two replicas down, writes stopped for over a second

- Status: open
- Promises: P114
- Tests: none
- Kind: operations
- Symptom: With one of two replicas down, writes stopped for over a second.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Fault: With three copies and one replica down, writes stopped for over a second. The cause is "a guess".
- Admitted in: journal/jvm.md; journal/promise-check-of-0.4.0.md (`P2 write_stopped`).
- Cause, and a fix: Not traced. Those runs were starved.
