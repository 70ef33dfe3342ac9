# B1550: a full disclosure log forgets that a part of it was damaged

- Status: mended
- Promises: P92
- Tests: operations/folding_hides_a_damaged_segment.py

## How it showed

An independent test of the operator's tools found it at 8402eae0.

A rival reads a bill, and one bit of that segment goes bad. The log shows a gap, until later reads fill it. Then it looks whole, without the read. Shown in 2 of 2 runs; the control passes.

## Cause

That gap is made up by `DisclosureFiles.read`, and is never stored. `DisclosureTotals.add` takes the blocks before the damage, and ignores that bytes remain. By the code, one bad bit in the totals themselves drops every total at the next fold.

## Fix

Reading and folding load a segment in one way, which yields a gap for whatever can't be read. That holds for the totals too.
