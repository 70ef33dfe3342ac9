# B1703: a primary that is one write behind needs room for a second store

- Status: mended
- Promises: P38
- Tests: storage/old_primary_without_room_for_a_checkpoint.py, OldPrimaryTest, HostileReplicaTest

## How it showed

An independent test of the fix of B605 found it at b99a48ff. It needs an ordinary fault, and a disk that is over half full.

The store has about 60 MB of facts, and 50 MiB are free. The same fault passes at the replica, and at a primary of 0.2.0.

## Cause

`Primary.fetch` insisted on a checkpoint, which is built beside the old store.

## Fix

A primary that is not empty asks for the log again. It works out the sum after each entry, and appends only those whose code has that sum.

Three kinds of entry could change the store and not the sum, and are refused: one that removes a row after adding it, one with a value in a longer encoding than a lookup uses, and the end of a large write.
If the replica's log ends in a write of 0.2.0, it has no sum, and only the place of each entry is checked.

After one entry that fails, the primary asks that replica for a checkpoint, and checks it as before. So a forger gets no cheap tries.

## Cost

Each row of the catch-up is looked up once. A log that has another primary's writes, or those of both releases, still comes as a checkpoint, and one meeting later. That needs room for a second store, as it does when the replica's log is too short.
