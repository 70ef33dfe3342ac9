# B1153: a supplier's wrong bill gets its customer denied for a day

- Status: open
- Promises: P70
- Tests: access/wrong_bill_uses_up_the_guesses.py
- Kind: operations
- Symptom: A query that is no walk is denied at a maker for a day, once bills have led it to 5,000 numbers that the maker lacks.

## How it showed

An independent test of the fixes of rights found it at d8cb371a.

A supplier's bill has 12,000 numbers that their maker does not know. The main audit is complete. With `S != certified` added, inside a count, through a rule of the query, or as `source` alone, it is `denied`. So is every form, if that supplier has narrowed `source` as the manual says. Proofs and `where-used` then fail at that maker for a day. 0.2.0 has no such refusal.

## Cause

`SweepGuard` exempts only a walk. In any other query the bill's rows return to the origin, which makes the next calls itself.
