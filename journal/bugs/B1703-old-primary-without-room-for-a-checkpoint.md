# B1703: a primary that is one write behind needs room for a second store

- Status: open
- Promises: P38
- Tests: storage/old_primary_without_room_for_a_checkpoint.py
- Kind: operations
- Symptom: A primary whose disk was turned back does not catch up if it has less free room than its store takes. The peer takes no writes.
- Workaround: Free the room that its status names, or set its copy aside on another disk.

## How it showed

An independent test of the fix of B605 found it at b99a48ff. It needs an ordinary fault, and a disk that is over half full.

The store has about 60 MB of facts, and 50 MiB are free. The same fault passes at the replica, and at a primary of 0.2.0.

## Cause

`Primary.fetch` now insists on a checkpoint, which is built beside the old store. [The journal](../checked-rebuilds.md#what-it-costs) admits the transfer, but not that it may never end.

## A possible fix

Not built. A primary whose store ends in its own sum could check each entry before it appends it, with `Store.changesOfSum`. It would have to turn to a checkpoint where an entry was made by 0.2.0 or by another primary. It would also have to refuse a row that is not encoded as it would encode it, since the lookup goes by values and the store by bytes.
