# B1501: an index that the replica has no room for stops all writes, and after restarts all queries

- Status: mended
- Promises: P38, P45
- Tests: storage/index_without_room_at_the_replica.py

## How it showed

An independent test of the fix of B745 found it at 8402eae0. It needs plain use, and a replica with less room than its primary.

The replica has 200 MiB free, and a store of about 120 MiB. Add an index. The rules get 503, and so does every later write, also the one that takes the index out again. Restart the nodes in turn: both answer every query with 503, though 200 MiB are still free.
The case is smaller. In the control that disk is the primary's, and only the rules are refused.

## Cause

The entry is in the primary's log before `StoreState.weigh` refuses it at the replica, and each meeting must first send it again. [The reserve](../disk-reserve.md) admits the wait for a write, which is small, but an index needs twice its relation.

## Fix

Rules that build an index first go to the replicas as the only part of a large write. That part changes nothing, and fails where the room is not there. The entry is logged only once a replica has taken it, so the rules get 503 with the reason, and later writes go on.

It costs such rules one more round trip, and any rules now wait for the writes before them. It needs wire version 18, so a peer with a replica of 0.2.0 is as before. So is one whose disk fills between the trial and the entry.
