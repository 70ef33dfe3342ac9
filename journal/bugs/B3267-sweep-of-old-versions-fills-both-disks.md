# B3267: the sweep of expired versions fills both disks, and stops both copies

- Status: open
- Promises: P300, P38
- Tests: contracts/sweep_of_old_versions_fills_both_disks.py
- Kind: operations
- Symptom: The sweep of expired versions fills both disks, and stops both copies.

## How it showed

An independent review of the code against outside contracts found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: the same, with `store.retention = 60s`. The copies stopped eight or nine times. By default a sweep is due every four days from day 30, and is retried hourly.
- Cause: `Retention.forgetBefore` calls `mergeAll` without asking `DiskReserve`, and clears its marks only afterwards.
- Fix: skip that merge without room. Mending B3266 alone leaves this.
