# B2062: the console counts only one of a finding's lists of products

- Status: mended
- Promises: P106
- Tests: ConsolePortfolioIT

## How it showed

A finding was in 1,202 products. "Since the last record" said 482, and its filter hid the rest.

## Cause

A list of over 8 KiB comes in several rows, and `byKey` kept the first.

## Fix

It joins their products.
