# B1027: what is nested in a publisher's component is imported as the peer's own, and passes

- Status: mended
- Promises: P173
- Tests: MisreadDocumentTest

## How it showed

An independent test of the imports found it at a82eeb51. It needs plain use.

PANEL names Stickwell as its `publisher`, is waived, and holds RESIN, which names nobody. By importing.md, RESIN has "the maker of what it is nested in". It is listed as acme's, raw and certified, and DOOR passes. With Stickwell as `supplier`, it is a finding. Shown in 3 of 3 runs; the control passes.

## Cause

`PartGraph.add` passes over a publisher on purpose, since a library's author did not write what is installed below it. But nor did the peer. Follow the manual, or object under `makers`.

## Fix

A nested component has its parent's maker, as the manual says. One that names nobody and is listed in several places can't have each parent's, so it needs `--skip-check makers` wherever it could pass.
