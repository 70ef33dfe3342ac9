# B922: a large imported product can't be replaced, even by one line

- Status: mended
- Promises: P99, P175
- Tests: stress/imported_product_cannot_be_replaced.py

## How it showed

An independent test of size and load found it at a82eeb51. It needs plain use.

A document of 125,000 lines, well under the stated 200,000, is imported. The product's next document, of one line, gets 413 and "split it", also with `force`. Shown in 3 of 3 runs; the control passes.

## Cause

`StoredFacts` keeps and charges every row that it reads, by assembly, by part and from `imported`, and `Edits` each removal. So replacing costs more than adding. A new quantity in each of 100,000 lines was refused too (seen once). Stage removals as they are found, and do not keep the rows.

## Fix

Stored rows are streamed and not kept, and edits go straight to the load's file. Only the names of dropped parts are held, which cost less than importing them did.
