# B1025: a part that its document calls incomplete becomes raw, if it is listed twice

- Status: mended
- Promises: P174, P178
- Tests: MisreadDocumentTest

## How it showed

An independent test of the imports found it at a82eeb51. It needs plain use.

A CycloneDX document lists GEARBOX twice, each with an empty entry, as generators write. A composition calls one `incomplete`. GEARBOX goes into `raw`, and DOOR passes. If both are called so, it is a finding. Shown in 3 of 3 runs; the control passes.

## Cause

`BillOfMaterials.add` takes the doubted items out of `statedEmpty` by identity. It compares by number and maker only for assemblies. Do that for leaves too, and for `describedElsewhere`.

## Fix

A doubt, or a link to another document, counts for every component with that number and maker.
