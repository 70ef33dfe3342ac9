# B633: `where-used` ends with `limit` at a large member, though its answer is tiny

- Status: open
- Promises: P27, P29, P74
- Tests: caveats/where_used_ends_with_limit.py
- Kind: operations
- Symptom: `where-used`, and `why` for a row of `portfolio`, hold the parts of all the peer's products at once. So they end with `limit` at a large member, though the answer is tiny: at about 400,000 parts on a heap of 512 MiB.
- Workaround: Give the asked node a larger heap.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

A member has 5,000 products and 600,000 parts. With a heap of 256 MiB, `portfolio` completes, but the recall ends with `limit`. One audit also stops at 400,000 parts in 512 MiB. Shown in 3 of 3 runs; the control passes. Admitted: limits, journal/sliced-portfolios.md.

## Cause

WhereUsed.java walks down from all products at once. Fix: slice it as SlicedPortfolio.java does, and `why` too; spill an audit's parts.

## Why it was not sliced

This is from reading the code; nothing was built. A portfolio's product has the findings of its own audit, so slices can be joined. A recall's rows are not so independent:

- Whether a part's contents are unknown depends on *all* its uses (`Bills.supplies`). A listed part that is bought from a non-member is a root of the walk. In a slice without its assembly it has no use, counts as made, and gets a false row "may contain the part".
- The first row's status is the worst over all the ways in which the recalled part is supplied.

So the rows would depend on the memory that was free, and an honest record could fail to verify. A fix must first carry each such part's kinds of use from slice to slice, and climb in a second pass.
Each slice would also still derive the whole catalogue, as in [B917](B917-portfolio-without-a-product-list-ends-with-limit.md).
