# B1523: a later day's line is taken though its assembly is misspelt

- Status: open
- Promises: P147, P160, P166
- Tests: audits/coming_line_of_a_misspelt_assembly.py
- Kind: false-pass
- Symptom: A line for a later day under a misspelt assembly is saved, and then neither `expiring` nor an audit of that day tells of it.

## How it showed

An independent test of the feeds found it at 8402eae0. A line puts an uncertified part into `Hinge` in five days, and the assembly is HINGE. `sync` exits with 0, `expiring` is clean, and DOOR passes on that day. The same line with no day is refused. So every sync from that day on is refused too, and the old bill goes on passing.

## Cause

`AssemblyCheck` and `BoughtPartCheck` read only `bom`, and not `coming_line`.
