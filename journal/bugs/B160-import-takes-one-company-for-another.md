# B160: `import` took one company for another

- Status: mended
- Promises: P71, P99
- Tests: MisreadDocumentTest

## How it showed

A tester of the clients found it on real nodes. After a member's own document, that member's parts in the later files became the importer's, and an expired part inside them left the audit. And the non-member "東京 Steel" became the member `steel`, whose certificate then covered its part. This breaks P71, P99 of [the promises](../../acceptance/promises.md).

## Cause

The maker of each document's product was taken for the importer, in all later files too, before anything looked whether it was another member. A peer's name was made from a company's by dropping every letter outside ASCII.

## Fix

A product's maker is the importer only in its own document, and only if it is not another member. A name keeps all its letters, so it matches a peer only if the two differ in no more than case and punctuation.

## Test

The last three tests of `MisreadDocumentTest` fail without the fix.

## Cost

A file that names the importer by its company's name, but not as the maker of its product, needs `--supplier`, as it did when it was imported alone.

## Attempts to break it

A tester who did not write the fix reran the first cases, which passed, and tried eight spellings of suppliers with `--dry-run`. "東京 Steel", "Stéel" and "Steel ²" were not members. "Steel®", "Steel+" and "🔩 Steel" were still taken for `steel`.
A member's own document was refused. One that named the member only in `metadata.supplier` and `metadata.manufacture` was taken for the importer's, as before the fix.

A product with no maker of its own now has the one in `metadata.manufacture`, and at first also the one in `metadata.supplier`. `MisreadDocumentTest.theMetadataMayNameTheProductsMaker` failed first.

A tester who did not write that repair imported a document whose `metadata.supplier` was a non-member that also supplied its BOLT. The import took that BOLT for the importer's own, and the audit called it certified, also when `metadata.manufacturer` named the importer. Without `metadata.supplier` the import was refused for the clash of numbers.
The importer's own document was refused when `metadata.supplier` named a member.
`metadata.supplier` is ignored again, since it may name a distributor. `MisreadDocumentTest.butItsSupplierMayBeADistributor` failed first.

A third tester imported into real nodes. A member's document was refused as the second of two files, through `--supplier`, and through `metadata.manufacture`. One file's maker did not become the importer in another, in either order.
Names with full-width, Cyrillic, combining or invisible characters were not members. "Kiln" with the Kelvin sign was taken for `kiln`, and "Rivet & Co" for `rivet-co`.
**A supplier that had a URL and a contact, but no name, was taken for the importer.** The import said nothing, and the audit called that supplier's BOLT certified, by the importer's certificate for its own BOLT. With a name, it was not certified.
