# B160: `import` took one company for another

Status: mended

## How it showed

A tester of the clients found it on real nodes. After a member's own document, that member's parts in the later files became the importer's, and an expired part inside them left the audit. And the non-member "東京 Steel" became the member `steel`, whose certificate then covered its part. This breaks P71, P99 of [the promises](../../docs/promise-list.md).

## Cause

The maker of each document's product was taken for the importer, in all later files too, before anything looked whether it was another member. A peer's name was made from a company's by dropping every letter outside ASCII.

## Fix

A product's maker is the importer only in its own document, and only if it is not another member. A name keeps all its letters, so it matches a peer only if the two differ in no more than case and punctuation.

## Test

The last three tests of `MisreadDocumentTest` fail without the fix.

## Cost

A file that names the importer by its company's name, but not as the maker of its product, needs `--supplier`, as it did when it was imported alone.
