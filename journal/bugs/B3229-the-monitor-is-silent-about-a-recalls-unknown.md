# B3229: the monitor is silent about a recall's unknown rows

- Status: open
- Promises: P250
- Tests: none
- Kind: false-pass
- Symptom: The monitor is silent about a recall's unknown rows.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Fault: The monitor does not tell of a recall's `unknown` rows, so it is silent about a supplier whose rules are too old to give notices.
- Admitted in: monitor.md.
- Cause, and a fix: Tell once for each such maker. Small.
