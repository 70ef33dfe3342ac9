# B806: with a supplier down, the tree takes 60 s and has no Cancel

- Status: mended
- Promises: P215
- Tests: clients/tree_waits_twice_with_no_cancel.py

## How it showed

An independent test of the clients found it at a82eeb51. It needs an ordinary fault.

Kill both copies of a supplier, and press Audit in the Portfolio. "Auditing…" stands for 60 s, with no Cancel and no word of whom it waits for. Shown in 3 of 3 runs; the control passes.

## Cause

console/portfolio/tree.js asked the audit and then its lines, each with a deadline of 30 s, and showed nothing until both had ended.

## Fix

While it runs, the tree names the peers that it waits for, and offers Cancel. The audit's verdict is shown as soon as it comes. The lines of an incomplete audit get 5 s, and the tree says that some may be missing. The case now has its tree after 35 s.
