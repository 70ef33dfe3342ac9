# B3514: new lots load slowly once their part's bill has lost a line

- Status: open
- Promises: P160
- Tests: none
- Kind: overload
- Symptom: Once a line has left a product's bill, a load of 500,000 new lots of it takes 61 s on one core, where 0.4.0 took 9 s. Recalls also take quadratic time over lots in small letters that a member's own rules derive.
- Workaround: Load fewer lots at a time, and have such rules give lots in capitals.

## How it showed

Timing the fix of B3178 showed it: see [the figures](../what-a-recall-reads.md#what-it-costs).

## A possible fix

`BillHistory` makes about five lookups for each new lot. Merge the sorted new lots with the stored ones instead.
