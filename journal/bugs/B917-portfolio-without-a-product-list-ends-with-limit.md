# B917: with no product.csv, a portfolio of small products ends with `limit`

- Status: open
- Promises: P144, P145
- Tests: stress/portfolio_of_very_many_products_ends_with_limit.py
- Kind: operations
- Symptom: A portfolio needs memory for its whole catalogue. On a heap of 512 MiB it ends with `limit` at 400,000 products. With no product.csv, each assembly that contains another counts too.
- Workaround: List your products in product.csv, or give the node a larger heap.

## How it showed

An independent test of size and load found it at a82eeb51. It needs plain use.

A peer has 3,000 products of 102 parts each, no findings, and no `product` rows, which are optional. `portfolio` ends with `limit` and no rows. With the same products listed, it is complete. Shown in 3 of 3 runs; the control passes.

## Cause

`EvidenceQuery.within` tests the range after `catalogue`, so every slice derives the whole catalogue (standard.dl:171-173), with tables for every assembly. Smaller ranges save nothing. 400,000 listed products of two parts end with `limit` too (seen once). Put the range into the scan, before `goes_into_another` and `has_top`.

That alone would not be enough, by a reading of the code: ranges are cut at products' names, so one range can still hold all the assemblies.

## What is mended

The case above: see [B1643](B1643-catalogue-climbs-from-every-assembly.md).

## What is left

Ranges are gone, and the parts [page to disk](../paged-tables.md). But the catalogue is derived in the general tables, where each product has tasks and subscriptions on the heap.
So the 400,000 listed products still end with `limit`. A fix must take the roots into the walk as they are read, a batch at a time. That was not tried.
