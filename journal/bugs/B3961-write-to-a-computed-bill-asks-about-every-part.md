# B3961: each write to a bill with computed assemblies scans its table once for every part

- Status: mended
- Promises: P244
- Tests: forms/write_to_a_computed_bill_asks_about_every_part.py

## How it showed

An independent test gave acme `bom(A, P, S, 1) :- erp(X, P, S), A = upper(X).`, the rule of B3881. With 1,500 assemblies and 7,500 rows, adding one row took 8 s at 19141604a.
It takes 0.03 s at 7c108c5d, or if the rule takes the number as it is. With 1,000 assemblies, adding a row took 5 s and removing it 7 s. The times are on four busy cores. It is a regression of the merge e74e0c4df.

## Cause

If `computesAssemblies()`, `DerivedLines.listAssemblies` adds every part, and `findLost` asks for each one's lines before and after the write. No index serves `upper(X) = A`, so each call scans all of `erp`.

## Fix

Where all the member's rules for lines are for `bom`, and that can be listed and tests no other peer, the write lists it before and after, and compares those. So it reads the table a few times, and holds its lines in memory.
A rule for `source` that computes its assembly is still asked for each part.
