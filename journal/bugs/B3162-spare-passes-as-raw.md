# B3162: a member's part that you ship as a spare passes, once you do as the finding says

- Status: mended
- Promises: P350, P245
- Tests: WorldTracesTest, lots/spare_passes_as_raw.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** acme ships rivet-co's PIN, lot H-90, which is recalled. `recalls` does not show the notice, and says "no bill of materials, and not listed as raw". acme lists PIN in `raw`, and all lots pass.
- **Cause:** `Trace.START_RULES` know a start that is only bought from a non-member, and not one from a member.
- **Fix:** Start such a lot at each member that the bills name for it.

## How it was mended

A part that a peer offers, has no bill for and buys from members now contains the same lot at each of them. That holds at any tier, and not just at the start. See [the design](../what-a-recall-reads.md), which also has the cost.
