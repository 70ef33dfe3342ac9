# B2883: `why` denies the finding that a peer has no products

- Status: open
- Promises: P30
- Tests: files/finding_of_no_products_is_denied.py
- Kind: operations
- Symptom: At a peer with no product and no shipment, `recalls` has one finding that says so. `why` gives 404 for that row, as if it were not in the answer.

## How it showed

Install the standard rules at an empty peer, ask the form `recalls`, and send its row to `/why`. The other forms with such a row were not tried.
It was found after the last change of code, so it has no test.

## Cause

`Prover.grounds` takes a row that has no grounds for one that is not there.

## A later case

An independent reading of what the journal, documents and tests admitted wrote it, at 55954b78.

- Cause: `Prover.grounds` takes a row with no grounds for one that is not there. Fix: its grounds are two absences, of `catalogue` and `shipped`.
