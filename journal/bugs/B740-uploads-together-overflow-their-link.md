# B740: uploads at the same time cut the link to their replicas, and fail other peers' writes

- Status: mended
- Promises: P54, P9, P2
- Tests: WriteTest

## How it showed

An independent test of storage found it at a82eeb51. It needs plain use.

Eight peers on one pair of nodes each upload 42 MB at once; the replicas' node has one core. Expected: all saved. Got: 503 "the other copy is out of reach" for all, and for a ninth peer's small writes. Shown in 3 of 3 runs; the control passes.

## Cause

Pipeline.java:136 gives each `LargeWrite` its own window, 8 parts of up to 2 MiB, and a link drops at about 50 MiB. Ordinary entries share the mistake. Let both use `CatchUpBudget`.

## Fix

The case had come to pass, but the cause was unchanged. `WriteWindows` now takes room from the link's `CatchUpBudget` for each part, and for each entry of over 256 KiB. Small writes do not wait for it.

With two replicas in step, an entry takes no room, since it must not wait for the slower. If that link overflows, the other replica still confirms the write.
