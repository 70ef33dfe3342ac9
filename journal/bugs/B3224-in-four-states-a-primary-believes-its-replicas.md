# B3224: in four states, a primary believes its replica's forged facts

- Status: open
- Promises: P89
- Tests: none
- Kind: security
- Symptom: In four states, a primary believes its replica's forged facts.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Fault: A primary believes its replica's forged facts in four states: until an upgraded peer's owner has signed, written and signed again; after a new owner; after four changes of primary; and once a former primary is the replica. The second is worse than in 0.3.0.
- Admitted in: membership.md; journal/handing-over-code-keys.md.
- Cause, and a fix: The demand for codes is in the placement. Only `owner place` tells of these states, so let `status` fail in each, and have a new primary wait for its owner. Medium.
