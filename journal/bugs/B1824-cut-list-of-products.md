# B1824: a list of under 100 products may be cut to any length

- Status: mended
- Promises: P210, P144, P112
- Tests: audits/cut_list_of_products.py, SyncCommandTest

## How it showed

An independent test of the feeds found it at fae2f5a7. The file has 5 of its 90 rows, and no last line break. The other 85 products keep their bills and their rows in `part`. `sync` exits with 0, and `audit --all` turns from failed to passed. With 100 rows it is refused.

## Cause

The mend of B610 guards only `bom` below 100 rows. A lost row of `product` hides findings too.

## Fix

`ShortProductListCheck` refuses a write that takes ten products or more, and over a tenth, out of the list while `part` or `bom` keeps them. New products make up for as many.
It costs `--allow-removals` on a night that retires so many, unless they leave the other files too. A smaller cut is [B610](B610-export-cut-short.md).
