# B1024: Python's `sync` by relation replaces another relation, if the mapping's pattern fits the name

- Status: mended
- Promises: P213
- Tests: clients/python_syncs_another_relation.py

## How it showed

An independent test of the clients found it at a82eeb51. It needs an unusual setting.

The mapping has `part.file = "P*.csv"` and `product.file = "sold.csv"`. `sync({"product": "sold.csv"}, mapping=…)` replaces `part`, which loses a row, and leaves `product` alone. The new, uncertified product is never audited, and the portfolio passes. Shown in 3 of 3 runs; the control passes.

## Cause

`open_parts` in python/peerlog/_upload.py says which relation is meant only by calling the file `product.csv`, and `Feed.claiming` prefers the mapping's patterns. Send the relation with each part, as `--into` gives it. The fix that B674 suggests would still replace `part`.

## Fix

A file also fills the relation that it is named for, if that has a section with no `file`. With no section, a file that has that relation's columns is refused. See [the decision](../accounting-for-lines.md).
