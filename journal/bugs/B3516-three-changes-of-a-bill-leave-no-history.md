# B3516: three kinds of change still clear a shipped lot

- Status: open
- Promises: P244
- Tests: none
- Kind: false-pass
- Symptom: A shipped lot can pass its recall after a change of your rules takes a line from its bill, after a part that you sold on gets a bill of its own, or if an input that is loaded late was never on its assembly's bill.
- Workaround: Record each lot's inputs before such a change.

## How it showed

It is what the fixes of [B3581](B3581-late-input-clears-a-shipped-lot.md), [B3582](B3582-new-supplier-clears-a-resold-lot.md) and [B3583](B3583-derived-line-leaves-no-history.md) leave. It comes from reading the code, and has no case.
The same reading suspects a fourth: a maker that is emptied and loaded again forgets its lost lines, though its customers still record its lots.

## A possible fix

`BillHistory` counts only a line that a write of facts takes away as a change. Let `DerivedLines` compare the lines across an install too, and count a resold part's first bill as a change.
