# B178: `import` took a bought part for the importer's own

- Status: mended
- Promises: P72, P99
- Tests: MisreadDocumentTest, ReimportTest

## How it showed

A tester of the clients found it on real nodes. A distributor supplied both the product and its bolt, or the bolt's supplier had an address and no name. The bolt was saved as the importer's own, and passed the audit on the certificate of the importer's bolt of that number. This breaks P72, P99 of [the promises](../../acceptance/promises.md).

## Cause

The product's `supplier` outranked `metadata.manufacture`, and was taken for the importer's name throughout the document. A company with no name was read as no company, which means the importer.

## Fix

The product's manufacturer outranks its supplier, wherever it stands, and two different ones are refused. No company is taken for the importer unless its name or `--supplier` says so ([B185](B185-import-takes-a-suppliers-document-for-its-own.md)). A company with details and no name is refused.

## Test

Five tests of `MisreadDocumentTest`, from `theProductsOwnSupplierMayBeOneToo` on, cover it. All but the one for XML were written first, and seen to fail. The tester's case passes.

## Cost

A document that names the importer only as a supplier, and not by its peer's name, now needs `--supplier`.

## Attempts to break it

A tester who did not write the fix reran the first case, which passed. [B185](B185-import-takes-a-suppliers-document-for-its-own.md) has the attempts on a product's maker. Two other imports changed an audit, and each did so in both of two runs.

- With `--links` naming another relation of four columns, a document that called a part empty put it into `raw` without `--force`. Another product, which held that part in `bom`, then passed its audit. Without `--links` the import was refused, and with a relation of three columns the audit did not change.
- A component with `scope: excluded` was saved as a part. A product whose document listed only such a jig passed its audit. With no components, it was a finding.
