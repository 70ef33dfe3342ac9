# B870: with three copies, replacing the primary's machine stops all writes until the owner signs again

- Status: open
- Promises: P93, P195
- Tests: membership/replaced_primary_of_three_waits.py
- Kind: operations
- Symptom: With three copies, replacing the primary's machine stops all writes until the owner signs again.

## How it showed

An independent test of moves and keys found it at a82eeb51. It needs plain use.

Replace the primary's machine as membership.md says (old name, new address, `admit --replace`), with every node running. "A running machine answers within seconds." The old one stops its copy, but the new one goes on waiting for its word, takes no write, and gives the owner's token 401. Shown in 3 of 3 runs; the control, with two copies, passes.

## Cause

A dismissed machine does not know its successor's address, so its farewell reaches only the replicas. They hold no roll call (Replica.java:111), so `Stamping.takeFarewell` drops it. Have them pass it on.
