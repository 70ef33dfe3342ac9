# B185: `import` took a non-member's own document for the importer's

Status: mended

## How it showed

A tester of the clients found it on real nodes. One command imported a pump that buys a power supply from the non-member Alpha, and Alpha's own document of that supply. Alpha's seal then passed the audit on the importer's certificate for the same number. This breaks P72, P99 of [the promises](../../docs/promise-list.md).

## Cause

Any maker of a document's product that was not a member was guessed to be the importer under another name. [B160](B160-import-takes-one-company-for-another.md) and [B178](B178-import-takes-a-bought-part-for-its-own.md) came from that guess too.

## Fix

The guess is removed. A product's maker must be the importer, by its peer's name or by `--supplier`. Any other document is refused, with the option that would say so.

## Test

`MisreadDocumentTest.soIsANonMembersSinceNothingSaysThatItIsOurCompany` fails without the fix. It replaces a test that demanded the guess. `BillOfMaterialsTest` now names its company with `--supplier`, and asserts what it did. The tester's script passes.

## Cost

A member whose documents give its legal name must pass `--supplier` with each import.
