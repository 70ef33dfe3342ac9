# B1523: a later day's line is taken though its assembly is misspelt

- Status: mended
- Promises: P147, P160, P166
- Tests: audits/coming_line_of_a_misspelt_assembly.py

## How it showed

An independent test of the feeds found it at 8402eae0. A line puts an uncertified part into `Hinge` in five days, and the assembly is HINGE. `sync` exits with 0, `expiring` is clean, and DOOR passes on that day. The same line with no day is refused. So every sync from that day on is refused too, and the old bill goes on passing.

## Cause

`AssemblyCheck` and `BoughtPartCheck` read only `bom`, and not `coming_line`.

## Fix

Both checks judge the new rows of `coming_line` too. An assembly that is not in use yet is refused only if it looks like a known one, and no coming line uses it.
