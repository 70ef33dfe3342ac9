# B3490: an SPDX package with a file in another document is imported as whole

- Status: mended
- Promises: P157
- Tests: SpdxBillTest

## How it showed

An independent test of the imports left it as a lead, and a unit test then showed it. It was not run on real nodes.
A package's `hasFiles` names `DocumentRef-other:SPDXRef-CAM`. What that file brings is not known, but the bill counted as complete. The same link as a relationship made it incomplete.

## Cause

`SpdxBill` took any id in `hasFiles` for a file of this document, which then had no links.

## How it was mended

Both kinds of link now go through `ownOrUnknown`.
