# B1000: with three copies, damage that a catch-up meets at the primary is not mended

- Status: mended
- Promises: P10, P38, P39
- Tests: storage/damage_met_by_a_catch_up_is_never_mended.py

## How it showed

An independent test of the core found it at a82eeb51. It needs one damaged disk, and a replica that was down.

Kill one replica, and upload 12 MB. Flip a bit in a table of the primary that no query reads, and start the replica. Expected: the primary stops, is rebuilt from the other replica, and all three get in step.
Got: every checkpoint ends with "the checkpoint can't be read: block checksum mismatch". The primary stays `serving`, and the replica stays out. The upload is then whole on one disk only.
By the code, that lasts until a query, a merge or the daily check reads the block. The control, with no flipped bit, passes.

## Cause

`Moment.read` turns damage into a `MalformedException`, and leaves the store running. That suits two copies, where the sender may be the only one left. With three, a checkpoint needs no second bad disk, and a whole replica is at hand.
Stop the store as damaged if another copy is in step.

## Fix

If a checkpoint fails while another copy is in step, the sender verifies its tables. Damage then stops the store, which is rebuilt.
