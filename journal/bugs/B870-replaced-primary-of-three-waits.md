# B870: with three copies, replacing the primary's machine stops all writes until the owner signs again

- Status: mended
- Promises: P93, P195
- Tests: ThreeCopiesTest, membership/moves_of_three_copies.py, membership/losses_of_three_copies.py

## How it showed

An independent test of moves and keys found it at a82eeb51. It needs plain use.

Replace the primary's machine as membership.md says (old name, new address, `admit --replace`), with every node running. "A running machine answers within seconds." The old one stops its copy, but the new one goes on waiting for its word, takes no write, and gives the owner's token 401. Shown in 3 of 3 runs; the control, with two copies, passes.

## Cause

A dismissed machine does not know its successor's address, so its farewell reaches only the replicas. They hold no roll call (Replica.java:111), so `Stamping.takeFarewell` drops it. Have them pass it on.

## Fix

A skippable replica passes each farewell on, as its answer to the primary's last question. The primary takes it as it takes a direct one, so a replaced key says only that it has stopped.
The two cases, and that of [B872](B872-new-key-at-a-replica-of-three.md), run the manual's recipes on three copies through each client.
