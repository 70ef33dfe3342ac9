# B917: with no product.csv, a portfolio of small products ends with `limit`

- Status: mended
- Promises: P144, P145
- Tests: stress/portfolio_of_very_many_products_ends_with_limit.py

## How it showed

An independent test of size and load found it at a82eeb51. It needs plain use.

A peer has 3,000 products of 102 parts each, no findings, and no `product` rows, which are optional. `portfolio` ends with `limit` and no rows. With the same products listed, it is complete. Shown in 3 of 3 runs; the control passes.

## Cause

`EvidenceQuery.within` tests the range after `catalogue`, so every slice derives the whole catalogue (standard.dl:171-173), with tables for every assembly. Smaller ranges save nothing. 400,000 listed products of two parts end with `limit` too (seen once). Put the range into the scan, before `goes_into_another` and `has_top`.

That alone would not be enough, by a reading of the code: ranges are cut at products' names, so one range can still hold all the assemblies.

## What is mended

The case above: see [B1643](B1643-catalogue-climbs-from-every-assembly.md).

Ranges are gone, and the parts [page to disk](../paged-tables.md). The catalogue is still derived in the general tables, where two things stayed on the heap, about 350 bytes for each product.

- A scan ran to its end before any of the tasks that it made. Now it goes to the back of a long agenda, so there are seldom over 30,000 tasks.
- A binding whose answers were all known kept its subscription. Now it keeps 8 bytes, and its answers lie in pages.

On heaps of 512 MiB, 400,000 products then passed `portfolio` (listed or not), `portfolio-expiring` and `where-used`, in 9 to 20 s on a shared machine.
Fusing each root into the walk would be cheaper still. It was not tried, since a query's own text may not make open calls.
