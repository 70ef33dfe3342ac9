# B1153: a supplier's wrong bill gets its customer denied for a day

- Status: mended
- Promises: P70
- Tests: SweepTest, caveats/wrong_bill_uses_up_the_guesses.py

## How it showed

An independent test of the fixes of rights found it at d8cb371a.

A supplier's bill has 12,000 numbers that their maker does not know. The main audit is complete. With `S != certified` added, inside a count, through a rule of the query, or as `source` alone, it is `denied`. So is every form, if that supplier has narrowed `source` as the manual says. Proofs and `where-used` then fail at that maker for a day. 0.2.0 has no such refusal.

## Cause

`SweepGuard` exempts only a walk. In any other query the bill's rows return to the origin, which makes the next calls itself.

## Fix

A wrong number that another member's rule asks about in the same query is forgiven, even if the origin's call came first.
And before a call of its own, the origin tells the maker if the number is in its stored bills, or came from another member as a row of `source` (`BilledParts`). A guesser gains nothing, since the walk of such a bill was never counted.

The first version also vouched for the origin's own rows of `source`. A query could then sweep by giving its generator that name. `SweepTest` has both forms of that.

It costs a new entry in wire version 18, a lookup for each such call outside a walk, and 16 bytes for each row of `source`. The maker learns that the origin buys that part from it ([B1883](B1883-maker-learns-what-a-bill-names.md)). An origin of 0.2.0 is charged as before.
