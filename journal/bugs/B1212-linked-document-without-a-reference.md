# B1212: a link to another document is ignored without a `bom-ref`

- Status: mended
- Promises: P178
- Tests: ImportedAuditTest

## How it showed

An independent test of imports found it at f859535e. It needs plain use.

It is B1026, with the optional `bom-ref` left out.

## Cause

Such components were remembered by their references.

## Fix

The component itself says that it has a document.
