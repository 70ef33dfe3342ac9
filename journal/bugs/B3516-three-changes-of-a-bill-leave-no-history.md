# B3516: three kinds of change still clear a shipped lot

- Status: mended
- Promises: P244
- Tests: TraceEdgesTest, WorldTracesTest, lots/three_changes_clear_a_shipped_lot.py

## How it showed

It is what the fixes of [B3581](B3581-late-input-clears-a-shipped-lot.md), [B3582](B3582-new-supplier-clears-a-resold-lot.md) and [B3583](B3583-derived-line-leaves-no-history.md) leave. It was found by reading the code.
The same reading suspects a fourth: a maker that is emptied and loaded again forgets its lost lines, though its customers still record its lots.

## How it was mended

- **New rules.** `DerivedLines` compares the lines across an install, and the node saves the lost ones as a version of their own, before the rules. It now also asks about assemblies that only a rule's text, or only `bom`, names.
- **A first bill.** `FormerSellers` asks the recall's own rule for a part's sellers before and after the write, and a seller that has gone is a change.
- **A late input.** Once a peer has had a change, every lot gets a mark, so an input can take its age from any assembly.

Each has a test that failed without the fix, and so did two of the 30 seeds of `soItIsWhereRulesGiveLines`. See [the design and its costs](../what-a-recall-reads.md#one-history-for-every-change).
The fourth is real, and is [B3820](B3820-reloaded-maker-clears-a-traced-lot.md).
