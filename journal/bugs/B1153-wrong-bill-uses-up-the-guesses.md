# B1153: a supplier's wrong bill gets its customer denied for a day

- Status: open
- Promises: P70
- Tests: SweepTest
- Kind: operations
- Symptom: A query that is no walk is denied at a maker for a day, if the asked peer's own bills have 5,000 numbers that the maker lacks, or a slow supplier's do.

## How it showed

An independent test of the fixes of rights found it at d8cb371a.

A supplier's bill has 12,000 numbers that their maker does not know. The main audit is complete. With `S != certified` added, inside a count, through a rule of the query, or as `source` alone, it is `denied`. So is every form, if that supplier has narrowed `source` as the manual says. Proofs and `where-used` then fail at that maker for a day. 0.2.0 has no such refusal.

## Cause

`SweepGuard` exempts only a walk. In any other query the bill's rows return to the origin, which makes the next calls itself.

## Fix

In part. A wrong number that another member's rule asks about in the same query is forgiven, even if the origin's call came first. Each query and form above was then complete over a supplier's 12,000 wrong numbers. It costs a lookup or a few for each such call outside a walk.

The origin's own wrong bill is still charged: no call says whether a rule or the query's text made it, so that needs a change of the wire. A supplier's is too, if 5,000 of the origin's calls overtake the supplier's.
