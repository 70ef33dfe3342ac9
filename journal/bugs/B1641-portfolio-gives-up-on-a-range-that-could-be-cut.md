# B1641: a portfolio gives up on a range that could still be cut

- Status: mended
- Promises: P145
- Tests: LargePortfolioTest

## How it showed

By reading the code for B917. It has been shown only in the test, where the first query runs out of memory before it names a product. The portfolio then ended with `limit`, though each product fits.

## Cause

A range counted as indivisible if at most one of its products was known *before* it was asked. The last range is open, and may hold any number whose names have not come yet.

## Fix

The names that a failed slice has itself brought count too.

The ranges have since [been deleted](../paged-tables.md), and this fault's code and its test with them.
