# B1156: `facts_read` leaves out facts that were read

- Status: open
- Promises: P28
- Tests: NoninterferenceTest
- Kind: answer
- Symptom: `facts_read` leaves out a lookup of a part's suppliers in `bom`, since its count would tell which parts a member buys.

## How it showed

An independent test of the fixes of rights found it at d8cb371a.

`?- bom("JET", P, _, _).` gives 50 rows, and `facts_read` is 0.

## Cause

The fix of B622 counted every skip scan as no facts, and not only the two in the standard rules.

## Fix

In part. Only the skip scan of `bom` for a part's suppliers is left out, which is all that B622 needs. There P28 and P104 can't both hold: a true count tells a rival which parts a member buys, and the secret was put first.
