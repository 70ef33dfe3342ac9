# B3514: new lots load slowly once their part's bill has lost a line

- Status: mended
- Promises: P160
- Tests: WriteCostTest

## How it showed

Timing the fix of B3178 showed it: see [the figures](../what-a-recall-reads.md#what-it-costs).

## Cause

`LotMarks` made about five lookups for each new lot. For each lost line, `BillHistory` looked the line up among the write's own removals, which read a block of them each time: 71% of that write.

## How it was mended

`StoredMarks` reads a part's stored lots once and sorts them beside the new ones, unless they are over 64 rows for each new lot. `BillHistory` merges the lost lines with `bom` and `raw`.
`lostLinesAndLaterLotsAreMergedAndNotLookedUp` counts the reads of the store, and failed without the fix. [The figures](../what-a-recall-reads.md#one-history-for-every-change) have the times.

The old symptom also named recalls over lots in small letters that a member's own rules derive. That is [B3821](B3821-derived-lots-in-small-letters-are-slow.md).
