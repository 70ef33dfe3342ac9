# B3241: going back to 0.3.0 fails for monitors, retries and records

- Status: open
- Promises: P45
- Tests: none
- Kind: operations
- Symptom: Going back to 0.3.0 fails for monitors, retries and records.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Fault: A monitor can't be taken back to 0.3.0, a retry across a step back can be incomplete, and `verify` calls an honest record of 0.3.0 DIFFERENT if it accepted what is now a finding.
- Admitted in: CHANGELOG; records.md.
- Cause, and a fix: B1952 lists the last only for 0.2.0. Nodes of earlier releases are still served.
