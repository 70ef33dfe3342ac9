# B806: with a supplier down, the tree takes 60 s and has no Cancel

- Status: open
- Promises: P215
- Tests: clients/tree_waits_twice_with_no_cancel.py
- Kind: crash
- Symptom: With a supplier down, the tree takes 60 s and has no Cancel.

## How it showed

An independent test of the clients found it at a82eeb51. It needs an ordinary fault.

Kill both copies of a supplier, and press Audit in the Portfolio. "Auditing…" stands for 60 s, with no Cancel and no word of whom it waits for. Shown in 3 of 3 runs; the control passes.

## Cause

console/portfolio/tree.js:49 asks the audit and then its edges, each with a deadline of 30 s, and shows nothing until both end. Show the first verdict at once, with the banner's waiting list and Cancel.
