# B3225: a member can put steps into a proof at a peer of 0.3.0

- Status: open
- Promises: P30
- Tests: none
- Kind: security
- Symptom: A member can put steps into a proof at a peer of 0.3.0.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Fault: A member that a peer of 0.3.0 calls can put steps into a proof among that peer's own.
- Admitted in: limits.md; journal/confirmed-proofs.md.
- Cause, and a fix: That release lacks three guards. The origin knows each node's wire version, so it can mark such steps. Small.
