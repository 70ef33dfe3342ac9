# B3032: kept tables give no room back until an audit brings new records

- Status: mended
- Promises: P236
- Tests: operator/kept_tables_hold_a_full_disk.py

## How it showed

An independent test of saved data and the operator's tools found it at 55954b78.

- **Steps.** Keep a portfolio of 120,000 parts, which takes 21 MiB. Let the disk come to have 31 MiB free. Ask no audit, and write one fact.
- **Result.** A minute later `data/kept` is as large as before, and every write gets 503 for want of 5 MiB. By default the tables may hold up to 8 GiB.
- **Cause.** Only `KeptFolder.write` looks at the free space, and `KeptStore.noteWritten` gives up two segments for each write that fails. With nothing to write, nothing is given up. An audit with new records did shrink the folder: enough in one run, and too little in another.
- **Seen:** 2 of 2 runs of the case. The control passes.

## Fix

`KeptFolder` looks at the disk once a second, and gives up segments until `DiskReserve.QUERY` is met or nothing is kept. It costs one `statvfs` a second. See [one budget for the disk](../disk-budget.md).
