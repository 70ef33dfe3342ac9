# B740: uploads at the same time cut the link to their replicas, and fail other peers' writes

- Status: open
- Promises: P54, P9, P2
- Tests: storage/uploads_together_overflow_their_link.py
- Kind: operations
- Symptom: Uploads at the same time cut the link to their replicas, and fail other peers' writes.

## How it showed

An independent test of storage found it at a82eeb51. It needs plain use.

Eight peers on one pair of nodes each upload 42 MB at once; the replicas' node has one core. Expected: all saved. Got: 503 "the other copy is out of reach" for all, and for a ninth peer's small writes. Shown in 3 of 3 runs; the control passes.

## Cause

Pipeline.java:136 gives each `LargeWrite` its own window, 8 parts of up to 2 MiB, and a link drops at about 50 MiB. Ordinary entries share the mistake. Let both use `CatchUpBudget`.
