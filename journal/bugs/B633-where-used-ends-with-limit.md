# B633: `where-used` ends with `limit` at a large member, though its answer is tiny

- Status: mended
- Promises: P27, P29, P74
- Tests: LargePortfolioTest, caveats/where_used_ends_with_limit.py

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

## Fix

The parts [page to disk](../paged-tables.md), so nothing is sliced. `why` takes its dossiers straight from the walk, and proves the way down from one product.
The case then still failed: deriving the catalogue kept each product's bill as a costly inline result. A large query now forgets those that it has not asked for again.
