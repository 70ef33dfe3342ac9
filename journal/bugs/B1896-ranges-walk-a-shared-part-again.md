# B1896: a portfolio in ranges walks a shared part for each

- Status: mended
- Promises: P144
- Tests: caveats/ranges_walk_a_shared_part_again.py

## How it showed

A reading of the manual's caveats found it at fae2f5a7. It needs plain use, at a large member.

1,000 products have 100 parts each, and share an assembly of 5,000. With 32 MiB of `request.memory`, that assembly's maker reads 183,465 facts, where one product's audit needs 37,693. The control has the default, and passes.

## Cause

[Each range](../sliced-portfolios.md) is a query of its own, and only its findings are kept.

## Why it stayed open

To walk a part once, the origin must keep the judgement of every part that it has met, which is the memory that ranges are there to save (P145). It would have to keep them on disk.

## Fix

A portfolio is one walk, whose tables [page to disk](../paged-tables.md). There are no ranges.
