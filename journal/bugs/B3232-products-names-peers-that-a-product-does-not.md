# B3232: `products` names peers that a product does not need

- Status: open
- Promises: P242
- Tests: none
- Kind: answer
- Symptom: `products` names peers that a product does not need.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Fault: With a silent certifier, `products` names every missing peer in `WaitingFor`, also those that the product does not need. Two fresh answers also differ in which parts have "no evidence".
- Admitted in: standard-rules.md; journal/promise-check-of-0.4.0.md.
- Cause, and a fix: The verdict does not say who asked whom, and a maker's negations wait in one batch. Medium.
