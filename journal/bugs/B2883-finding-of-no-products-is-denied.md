# B2883: `why` denies the finding that a peer has no products

- Status: mended
- Promises: P30
- Tests: files/finding_of_no_products_is_denied.py

## How it showed

Install the standard rules at an empty peer, ask the form `recalls`, and send its row to `/why`. The other forms with such a row were not tried.
It was found after the last change of code, so it has no test.

## Cause

`Prover.grounds` takes a row that has no grounds for one that is not there.

## A later case

An independent reading of what the journal, documents and tests admitted wrote it, at 55954b78.

- Cause: `Prover.grounds` takes a row with no grounds for one that is not there. Fix: its grounds are two absences, of `catalogue` and `shipped`.

## How it was mended

The row that says what a form lacks now has grounds: the absences of products and shipments, or for a screen of products or restricted values.
