# B1781: a file with no last line break holds up a deletion from another file

- Status: open
- Promises: P153, P154
- Tests: audits/unended_file_holds_up_another.py
- Kind: operations
- Symptom: Beside a `bom` file that is sorted by part and has no last line break, a line can't be deleted from another file's bill.
- Workaround: End the last line.

## How it showed

An independent test of the mends to the feeds found it at f6ec40e1, with B1727.

## Cause

In a file that is not grouped, `ShortBillCheck.brokenOffBill` counts every bill, even one that the file never names.

## Why it is open

Two files may share a bill, and nothing records which gave a line. A cut may have taken all that the first had of that bill, so to pass over it would allow a false pass. No mend was tried.
