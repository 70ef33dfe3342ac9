# B872: with three copies, a replica's new key stops all writes until the owner signs again

- Status: mended
- Promises: P93, P114
- Tests: ThreeCopiesTest, membership/keys_of_three_copies.py

## How it showed

An independent test of moves and keys found it at a82eeb51. It needs plain use.

Change a replica's key as membership.md says: `--new-key`, `admit --replace`, and install at that node while it serves. No outage is promised. Every write then fails, and the status says to start the former copy's node, which is running. Shown in 3 of 3 runs; the control, with two copies, passes.

## Cause

Only the process that had the old key can vouch for it (`Stamping.ownKeys`). A replica of three holds no roll call (Replica.java:111), and its word would not count (Primary.java:298). Let its answer to the primary's call speak for its old key too.

## Fix

A roll call that lacks a dismissed key asks the other copies, and each also answers for the earlier keys with which its own process served. One that has restarted does not.
