# B2004: a few large portfolios at once kill the node

- Status: mended
- Promises: P53, P54, P90, P145
- Tests: LargePortfolioTest

## How it showed

A peer had 1,000 products of 1,000 parts each, on heaps of 512 MiB. Eight clients asked for its portfolio, and the node ended with `OutOfMemoryError`.

## Cause

`SlicedPortfolio` kept its first query, for all the products, until the last slice ended. That query led to its summary, whose account had been closed. So each portfolio held up to a quarter of the memory for requests, uncharged.

## Fix

It keeps only that query's id.

The ranges have since [been deleted](../paged-tables.md), and this fault's code and its test with them.
