# B2762: a `POST /facts` of tens of thousands of facts takes over a minute at a large peer

- Status: open
- Promises: P118
- Tests: none
- Kind: operations
- Symptom: At a peer of tens of millions of facts on one core, one `POST /facts` that changes 0.1% of its certificates and lines fills the core for up to 100 s.

## How it showed

[On 100 machines](../hundred-machines.md#the-night), with `bench sync`. It needs a peer of that size, so no test has it.

## Cause

Not traced. RocksDB's seeks led the profile, so we suspect the gate's searches for like names.
