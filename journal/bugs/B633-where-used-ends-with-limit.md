# B633: `where-used` ends with `limit` at a large member, though its answer is tiny

- Status: open
- Promises: P27, P29, P74
- Tests: caveats/where_used_ends_with_limit.py
- Kind: operations
- Symptom: `where-used` ends with `limit` at a large member, though its answer is tiny.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

A member has 5,000 products and 600,000 parts. With a heap of 256 MiB, `portfolio` completes, but the recall ends with `limit`. One audit also stops at 400,000 parts in 512 MiB. Shown in 3 of 3 runs; the control passes. Admitted: limits, journal/sliced-portfolios.md.

## Cause

WhereUsed.java walks down from all products at once. Fix: slice it as SlicedPortfolio.java does, and `why` too; spill an audit's parts.
