# B5: a copy forgets a version that it knew, and serves without it

- Status: mended
- Promises: P14, P41
- Tests: DamagedDisksTest, CopiesTest

## How it showed

Both copies served complete answers that lacked acknowledged writes, after a damaged table beside an old disk, after both logs were cut short, and after the primary's disk was lost in the middle of a rebuild.

## Cause

Only the version at which an epoch began was kept apart from the log. A store that was set aside before any meeting noted version 0, and a rebuild noted nothing.

## Fix

`Epochs` keeps the last place, a version and its epoch, that the peer is known to have reached. It is saved when the copies part, within a second of a write, and before a copy that is behind is filled. A log is kept only if it has both copies' places, so a longer log of another history will not do. A replica that sets its store aside notes that store's last version.

The simulations refuted three first attempts. Saving nothing while a store was set aside forgot a rebuild's goal. Taking the partner's last *entry* as known caused a conflict after a single fault, since that entry may yet be given up. Taking only the partner's known place missed the writes of its last second. So an empty copy also notes the *length* of its partner's log.

Before a copy confirms or shows a write, it also puts the place in the file `note`, with no sync, so that a killed process has not lost it.

What no note can show: two disks that both lose synced writes in a power cut, along with the note of the last second, and two whole old disks, which the interface requires to serve.

## Test

`DamagedDisksTest` has a test for each way, and `ForgettingSimulation` damages both disks at any step and keeps its own count of what each node knew. They fail when the place is not kept. Both original cases now exit with 0.

## Cost

While a peer takes writes, each copy saves `metadata` once a second, which is two syncs. Each group of writes also overwrites 20 bytes of `note`. [B23](B23-answer-cannot-be-repeated.md) has the measurement.

## Attempts to break it

A reviewer who did not write the fix broke it twice.

- Two real nodes were killed just after three writes, and both logs lost them. In three runs of three, both served 30 of the 33 acknowledged facts. The file `note` was added for this, and all three runs then ended in `conflict`.
  `CopiesTest.aCopyKilledJustAfterAWriteKnowsOfItThoughItsLogLosesIt` failed before it. The simulations treat every crash as a power cut, which loses the note. With a store that keeps it, 5,000 new seeds of each of their eight searches passed too.
- A replica could lie about its known place, and so write to its primary. That is [B125](B125-a-replica-writes-by-a-false-known-place.md).

These held on real nodes, before the note was added: both original cases; a backup restored at the replica alone, an old one beside a current partner, two different ones, and an old one at both nodes; and folders of 534a749 that had been
stopped cleanly, killed under six writers, or killed with every copy that answered in `catching_up`. Each upgrade served every acknowledged write with no operator, and took new ones. With the note, step 3 of the runbook's "Both disks are damaged" worked, also after another kill.

Faults at the primary alone ended in a needless `conflict` in 3 of 100,000 seeds. 534a749 does the same, for the same reason: [B127](B127-an-epoch-that-never-opened-causes-a-conflict.md).

A second reviewer attacked the note on two real nodes, which were killed between the steps, and broke nothing. These served the expected facts: a restore by the runbook, step 3, beginning afresh, two old copied folders,
a note of zeros beside an empty one, and two old notes. An older backup restored into a damaged folder, and an old disk beside a damaged one, ended in `conflict`, as they should. Both original cases passed. No real power cut was made.
