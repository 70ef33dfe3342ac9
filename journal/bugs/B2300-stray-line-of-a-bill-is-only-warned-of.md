# B2300: `POST /facts` saves a stray line of a bill with only a warning

- Status: open
- Promises: P160
- Tests: none
- Kind: false-pass
- Symptom: `POST /facts` only warns of a bill's line whose assembly is not listed and resembles no part. The assembly that was meant passes without that line.
- Workaround: Read the reply's `warnings`, or send bills with `load` or `sync`, which refuse such a line.

It is what the fix of [B1899](B1899-stray-revocation-is-only-warned-of.md) leaves. Facts may come in any order, and two conformance checks save such lines, so the write can't be refused.
A fix that is left to try is a problem in the peer's status for as long as the assembly is unknown.
