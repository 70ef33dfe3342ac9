# B3400: a damaged spill file gives a complete answer with a false row

- Status: mended
- Promises: P321, P27, P12, P15
- Tests: DamagedSpillTest, engine/damaged_spill_gives_a_wrong_row.py

## How it showed

An independent test asked for 600,000 rows at a node with a heap of 256 MiB, and waited a few seconds before reading them, so that they spilled.
It changed one bit of the spill file. The answer was `complete`, and one row said `GAIL` where all stored rows say `FAIL`. With no damage, all rows are right.

The same test zeroed and cut the files of paged walks, 19 times, and got no wrong row. Those have checksums.

## Cause

`Pages.Page` keeps a CRC32C of what it evicts. `RowBuffer` writes to the same file with none: `OnDisk.read` and `OnDisk.rows` trust whatever comes back.
`RowBuffer` has every answer's unsent rows (`AnswerStream.unsent`), also a form's, and the rows of `order by` (`SortedRows`). Only the first was tried, with a plain query.

## Fix

All that a request spills now goes through `SpilledBytes`, which keeps a checksum on the heap for each 4 KiB, and checks each read. The pages' own checksums are gone. A mismatch ends the request, as a failed read does.
A single row of an `order by` that has spilled now costs a read of 4 or 8 KiB, where it was 256 bytes. `DamagedSpillTest` fails without the check.
