# B1643: with no product.csv, the catalogue climbs from every assembly

- Status: mended
- Promises: P144, P145
- Tests: stress/portfolio_without_a_product_list_ends_with_limit.py

## How it showed

It is the part of [B917](B917-portfolio-without-a-product-list-ends-with-limit.md) that an independent test of size and load showed: 3,000 products of 102 parts ended with `limit`.

## Cause

A loop that goes into nothing else counts as a product. To find one, the standard rules asked `has_top` of every assembly, and that recursion needs tables.

## Fix

The rules first ask whether *any* assembly that contains another lacks a top. If an assembly has no top, it goes into one that has none, so the catalogue's rows are the same.

The first attempt asked `has_top` only of parts with 16 assemblies above them, by following the least name upwards. It passed the case too, but took three more relations and an arbitrary depth.

## Cost

One more scan of `bom` at a peer with no products listed: the case reads 4.2 million facts, where the first attempt read 3.3 million. A peer that does have such a loop gains nothing.
It needs `peerlog rules upgrade`.
