# B185: `import` took a non-member's own document for the importer's

- Status: mended
- Promises: P72, P99
- Tests: MisreadDocumentTest

## How it showed

A tester of the clients found it on real nodes. One command imported a pump that buys a power supply from the non-member Alpha, and Alpha's own document of that supply. Alpha's seal then passed the audit on the importer's certificate for the same number. This breaks P72, P99 of [the promises](../../acceptance/promises.md).

## Cause

Any maker of a document's product that was not a member was guessed to be the importer under another name. [B160](B160-import-takes-one-company-for-another.md) and [B178](B178-import-takes-a-bought-part-for-its-own.md) came from that guess too.

## Fix

The guess is removed. A product's maker must be the importer, by its peer's name or by `--supplier`. Any other document is refused, with the option that would say so.

## Test

`MisreadDocumentTest.soIsANonMembersSinceNothingSaysThatItIsOurCompany` fails without the fix. It replaces a test that demanded the guess. `BillOfMaterialsTest` now names its company with `--supplier`, and asserts what it did. The tester's script passes.

## Cost

A member whose documents give its legal name must pass `--supplier` with each import.

## Attempts to break it

A tester who did not write the fix imported a non-member's document together with the product that buys from it. It was refused when the product's `manufacturer`, its `supplier` or `metadata.manufacture` named the non-member. The last was refused in XML too, and the first also with `--links`.
**The bug still showed** when only `metadata.supplier`, `metadata.manufacturer` or a misspelt `metadata.Manufacture` named it, in both of two runs. The import exited with 0, and the non-member's seal was certified on the importer's certificate. A document in which the first two named another member was accepted too.
With `--supplier 'Acme Ltd=acme'`, the importer's own document was saved, and "Acme Ltd." with a full stop was taken for a non-member.

The tester also checked the changed tests, and found them as strict as before. `BillOfMaterialsTest` changes one argument and no assertion. The replaced test of `MisreadDocumentTest` keeps its assertion, and adds the refusal. Both classes passed.

## A second way

A tester who did not write the fix got the same result when Alpha was named only in `metadata.supplier` or `metadata.manufacturer`. Either may name a distributor or the document's writer, so they had been ignored.
A product with no maker of its own is now refused if those name only other companies, and so is a misspelt field of `metadata`. Two tests of `MisreadDocumentTest` failed first, and the tester's script passes.
`butItsSupplierMayBeADistributor` demanded that such a document be accepted. It now names the manufacturer, and asserts what it did.

## Attempts to break the second repair

Another tester found a document refused when only `metadata.supplier` or `metadata.manufacturer` named a non-member. So it was when the first named a member, and in XML. A document of the importer's own, in XML with eight fields of `metadata`, was accepted.
With `--dry-run`, **the components were still taken for the importer's** when the non-member was named only as the product's `publisher` or in `metadata.authors`. So they were when it was `metadata.manufacturer`, and the importer was the supplier in `metadata` or of the product. None of those fields says who makes the product.

The changed `butItsSupplierMayBeADistributor` keeps its assertion, and a new test demands the refusal of its former document. That one names only the non-member, where the old test also had a member.

Since then a product with no maker is also refused if its `publisher` is another company, which `MisreadDocumentTest.aProductThatOnlyAnotherCompanyPublishesIsNotTakenForOurs` shows. `metadata.authors` are persons, and name no company.
