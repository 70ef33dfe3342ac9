# B2204: a document that a contractor wrote is refused

- Status: mended
- Promises: P173
- Tests: MisreadDocumentTest

## Cause

`metadata.manufacturer` was taken for a likely maker of the product. In CycloneDX it is who made the document.

## Fix

It counts only if it is a member. A supplier's own document, imported by mistake, would otherwise make its product ours.
