# B1895: one finding takes several rows of a portfolio

- Status: open
- Promises: P106
- Tests: caveats/one_finding_takes_several_rows.py
- Kind: operations
- Symptom: A portfolio has several rows for one finding if the names of its products pass 8 KiB.
- Workaround: Count findings by the verdict's `findings`, and not by rows.

## How it showed

A reading of the manual's caveats found it at fae2f5a7. It needs plain use.

One rivet is in 1,500 products. The portfolio has three rows for it, and `findings` is 1, as it has been since [B616](B616-one-finding-counts-several-times.md). The control has 15 products, and passes.

## Cause

`Products` is one text, and a text holds at most 8 KiB (P67).

## Why it is open

One row can't both list every product and keep that limit. To cut the list would hide that a product is affected, which is worse. A value that is a list would be a new kind, in every client and in signed records.
