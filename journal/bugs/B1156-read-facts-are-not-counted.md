# B1156: `facts_read` leaves out facts that were read

- Status: mended
- Promises: P28
- Tests: NoninterferenceTest

## How it showed

An independent test of the fixes of rights found it at d8cb371a.

`?- bom("JET", P, _, _).` gives 50 rows, and `facts_read` is 0.

## Cause

The fix of B622 counted every skip scan as no facts, and not only the two in the standard rules.

## Fix

A query's own text now counts every fact that it reads, since it reads only what its asker may.

One lookup is still left out: an installed rule's skip scan of `bom` for a part's suppliers. There the interface conflicts with itself. Section 2 counts every fact, and section 6 lets no rival learn which parts a member buys. The interface says that the later section wins.
