# B1842: a write that the replica has no room for stops smaller ones, and after restarts all queries

- Status: open
- Promises: P38, P45, P118
- Tests: storage/large_write_without_room_at_the_replica.py
- Kind: operations
- Symptom: After a write that is too large for a nearly full replica's disk, even small writes that would fit get 503. If both nodes then restart, the peer answers nothing.
- Workaround: Free the room that the status names. The write that got 503 then takes effect.

## How it showed

An independent test of the fix of [B1501](B1501-index-without-room-at-the-replica.md) found it at fae2f5a7. It needs plain use, and a replica with less room than its primary.

The replica has 40 MiB free, and `POST /facts` brings 6 MB for a relation with two indexes. That gets 503, and so does every later write of one row. After a restart of both nodes, both give 503 to every query.
Shown in 2 of 2 runs, and once with an upload of 2,000 rows and 34 MiB free. An upload that is large enough to go in parts is refused cleanly. So is the write in the control, where that disk is the primary's.

## Cause

As in B1501, the entry is in the primary's log before the replica weighs it, and each meeting must first send it again. Only rules are tried first (`RocksStore.needsTrial`).
[The reserve](../disk-reserve.md) admits that writes wait, but not that copies which restart can't meet. operations.md says that the copy goes on answering.
