# B639: a copy stays stopped after its full disk has room again

- Status: mended
- Promises: P38, P39
- Tests: BadDiskIT, caveats/copy_stays_stopped_after_a_full_disk.py

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault.

The replica's disk fills, and is freed. The peer takes no writes until an operator restarts that node. So too after ten rebuilds. Shown in 3 of 3 runs; the control passes. Admitted: runbook.

## Cause

Only a hung disk or a lack of descriptors is retried. Fix: reopen the store with a growing pause, and keep a reserve.

## Fix

See [the reserve](../disk-reserve.md). Most full disks now stop no copy. One that has been stopped all the same looks each second for room, and then opens its store afresh, which `BadDiskIT` shows.
After ten rebuilds, each further one waits ten minutes. No test waits for that.
