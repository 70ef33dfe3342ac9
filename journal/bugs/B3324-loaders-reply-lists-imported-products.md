# B3324: a loader's dry run lists the imported products

- Status: mended
- Promises: P383, P107
- Tests: access/loaders_reply_lists_imported_products.py

## How it showed

An independent test of rights and secrets found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** acme has imported two products, and has no row in `product`. A loader sends one number to `POST` or `PUT /facts/product?dry_run=true`. `sample_added` has the imported products' numbers too. Unlike B1881, it has guessed nothing.
- **Cause:** `ImportedListings.mergeProducts` adds those rows from stored ones. `LoadReport.putSamples` hides `sample_removed` from a loader, but not `sample_added`. By the code, rows that a merge adds to `raw` or `imported` would show in the same way.
- **Fix:** for a loader, sample only the rows that have an `Origin`, as `LoadRequest.quote` does.

## How it was mended

`LoadReport` shows a loader only the added rows that have a line of its own upload.
