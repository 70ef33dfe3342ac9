# B1550: a full disclosure log forgets that a part of it was damaged

- Status: open
- Promises: P92
- Tests: operations/folding_hides_a_damaged_segment.py
- Kind: security
- Symptom: Once a damaged part of a full disclosure log is folded into the totals, neither its entries nor a gap show.

## How it showed

An independent test of the operator's tools found it at 8402eae0.

A rival reads a bill, and one bit of that segment goes bad. The log shows a gap, until later reads fill it. Then it looks whole, without the read. Shown in 2 of 2 runs; the control passes.

## Cause

That gap is made up by `DisclosureFiles.read`, and is never stored. `DisclosureTotals.add` takes the blocks before the damage, and ignores that bytes remain. By the code, one bad bit in the totals themselves drops every total at the next fold.
