# B1842: a write that the replica has no room for stops smaller ones, and after restarts all queries

- Status: mended
- Promises: P38, P45, P118
- Tests: storage/large_write_without_room_at_the_replica.py

## How it showed

An independent test of the fix of [B1501](B1501-index-without-room-at-the-replica.md) found it at fae2f5a7. It needs plain use, and a replica with less room than its primary.

The replica has 40 MiB free, and `POST /facts` brings 6 MB for a relation with two indexes. That gets 503, and so does every later write of one row. After a restart of both nodes, both give 503 to every query.
Shown in 2 of 2 runs, and once with an upload of 2,000 rows and 34 MiB free. An upload that is large enough to go in parts is refused cleanly. So is the write in the control, where that disk is the primary's.

## Cause

As in B1501, the entry is in the primary's log before the replica weighs it, and each meeting must first send it again. Only rules were tried first.
[The reserve](../disk-reserve.md) admits that writes wait, but not that copies which restart can't meet. operations.md says that the copy goes on answering.

## Fix

An entry of over 256 KiB is tried first too, by a part of a few bytes that names the room which it needs. If the replica lacks that, nothing is logged, the write gets 503 with the reason, and later writes go on.

## Cost

Such a write waits for those before it, and then one more round trip. The part is new in wire version 18, and is never saved. So a peer with a replica of 0.2.0 is as before.
So is one whose two replicas are in step and both lack the room, since a write must not wait for the slower; and one whose replica is within a small write of its reserve.
