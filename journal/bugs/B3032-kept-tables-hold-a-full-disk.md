# B3032: kept tables give no room back until an audit brings new records

- Status: open
- Promises: P236
- Tests: operator/kept_tables_hold_a_full_disk.py
- Kind: operations
- Symptom: Kept tables give no room back until an audit brings new records.

## How it showed

An independent test of saved data and the operator's tools found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps.** Keep a portfolio of 120,000 parts, which takes 21 MiB. Let the disk come to have 31 MiB free. Ask no audit, and write one fact.
- **Result.** A minute later `data/kept` is as large as before, and every write gets 503 for want of 5 MiB. By default the tables may hold up to 8 GiB.
- **Cause.** Only `KeptFolder.write` looks at the free space, and `KeptStore.noteWritten` gives up two segments for each write that fails. With nothing to write, nothing is given up. An audit with new records did shrink the folder: enough in one run, and too little in another.
- **Fix.** Look at the free space on a timer, and when a store refuses a write, and evict until 1 GiB is free or nothing is kept.
- **Seen:** 2 of 2 runs of the case. The control passes.
