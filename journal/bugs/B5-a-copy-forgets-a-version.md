# B5: a copy forgets a version that it knew, and serves without it

Status: mended

## How it showed

Both copies served complete answers that lacked acknowledged writes, after a damaged table beside an old disk, after both logs were cut short, and after the primary's disk was lost in the middle of a rebuild.

## Cause

Only the version at which an epoch began was kept apart from the log. A store that was set aside before any meeting noted version 0, and a rebuild noted nothing.

## Fix

`Epochs` keeps the last place, a version and its epoch, that the peer is known to have reached. It is saved when the copies part, within a second of a write, and before a copy that is behind is filled. A log is kept only if it has both copies' places, so a longer log of another history will not do. A replica that sets its store aside notes that store's last version.

The simulations refuted three first attempts. Saving nothing while a store was set aside forgot a rebuild's goal. Taking the partner's last *entry* as known caused a conflict after a single fault, since that entry may yet be given up. Taking only the partner's known place missed the writes of its last second. So an empty copy also notes the *length* of its partner's log.

What no note can show: both logs losing writes of the last second before both processes were killed, and two whole old disks, which the interface requires to serve.

## Test

`DamagedDisksTest` has a test for each way, and `ForgettingSimulation` damages both disks at any step and keeps its own count of what each node knew. They fail when the place is not kept. Both original cases now exit with 0.

## Cost

While a peer takes writes, each copy saves `metadata` once a second, which is two syncs. It was not measured.
