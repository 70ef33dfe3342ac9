# B3178: replacing a recalled part in a bill clears every untraced lot that was already shipped

- Status: mended
- Promises: P244
- Tests: WorldTracesTest, TraceEdgesTest, lots/replaced_line_clears_shipped_lots.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** rivet-co recalls every PIN. acme does not trace pins, and fits a BOLT from then on, which is the usual step after a recall. S-1 was shipped with PIN, and now passes. recalls.md admits it.
- **Cause:** A lot's untraced lines are those of today's bill.
- **Fix:** Keep a line that leaves, for the lots that were shipped or recorded by then. Later lots must be clear of it, and `screen` must not see it. A flag is not enough, since the member that changes its bill may not hold the notice.

## How it was mended

`BillHistory` keeps each line that leaves, with the number of the change, and marks each later lot. A lot without a later mark contains the line, at any depth of its maker's own bills. See [the design](../what-a-recall-reads.md), which also has the cost.
