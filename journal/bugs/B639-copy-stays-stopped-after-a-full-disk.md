# B639: a copy stays stopped after its full disk has room again

- Status: open
- Promises: P38, P39
- Tests: caveats/copy_stays_stopped_after_a_full_disk.py
- Kind: operations
- Symptom: A copy stays stopped after its full disk has room again.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault.

The replica's disk fills, and is freed. The peer takes no writes until an operator restarts that node. So too after ten rebuilds. Shown in 3 of 3 runs; the control passes. Admitted: runbook.

## Cause

Only a hung disk or a lack of descriptors is retried. Fix: reopen the store with a growing pause, and keep a reserve.
