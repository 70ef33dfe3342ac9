# B3513: a line that has left an untraced supplier's bill is in no recall

- Status: open
- Promises: P244
- Tests: none
- Kind: false-pass
- Symptom: If you do not record which lots of another member's assembly you used, and that member replaces a part in its bill, a notice for the former part no longer reaches your shipped products.
- Workaround: Record the lots of the assemblies that you buy.

## How it showed

It is what the fix of B3178 leaves, by [its design](../what-a-recall-reads.md). It has no case of its own.

## Cause

The interface says that lot `*` contains the present bill and every input that a lot has had. If it also had every line that has ever left, no later lot could be clear.

## A possible fix

Carry the day of the buyer's lot down the walk, and give lot `*` the lines that have left since. That changes the interface's rule.
