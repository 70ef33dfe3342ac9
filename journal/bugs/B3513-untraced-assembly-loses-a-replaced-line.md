# B3513: a line that has left an untraced supplier's bill is in no recall

- Status: open
- Promises: P244
- Tests: TraceEdgesTest, lots/untraced_suppliers_change_clears_a_shipped_lot.py
- Kind: false-pass
- Symptom: If you do not record which lots of another member's assembly you used, and that member replaces a part in its bill, a notice for the former part no longer reaches your shipped products.
- Workaround: Record the lots of the assemblies that you buy.

## How it showed

It is what the fix of B3178 leaves, by [its design](../what-a-recall-reads.md). Its case shows it on real nodes.

## Cause

The interface says that lot `*` contains the present bill and every input that a lot has had. If it also had every line that has ever left, no later lot could be clear.

## What was tried

One more rule gave lot `*` all the lines that its part has lost. Later lots were then never clear: 9 tests of `TraceEdgesTest` failed, one of them for another change that was tried with it, and so did all 30 seeds of `WorldTracesTest`, most in a screen's proof.

A narrower rule needs a change of the interface, for these reasons:

- It defines what a row may be about: "Lot `*` of a part contains lot `*` of each line of its bill, and of each input that any of its lots has had." An untraced line leads to nothing but that lot.
- Its one exception is for a member's "own bills" and "a lot that it had shipped or recorded". The buyer's lot is neither.
- `screen` judges "all that its lot `*` contains", and must not see a lost line.
- `unknown` is only for where `upstream` finds unknown contents, or a maker can't be read.
- The buyer can't send its lot's day down, since a maker "learns nothing of its customers' bills, shipments or lists".

## A possible fix

In a recall alone, have the record of lot `*` lead to the group of its lost lines. The origin follows that edge only from a named lot, and only beyond an untraced line of another member's. No maker learns anything by that.
The buyer's later lots would stay `possibly affected` until it traces the line, unless the group also gave the day of each change, which shows customers when their supplier changed a bill.
