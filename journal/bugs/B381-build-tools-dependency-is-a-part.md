# B381: what an SPDX build tool depends on counts as a part of the product

- Status: mended
- Promises: P99
- Tests: SpdxBillTest

## Cause

Only the tool itself was left out. Its dependency then had no user, and a listed package with no user goes directly into the product.

## Fix

All that a tool leads to, through packages or files, is left out, unless something else leads to it too.
CycloneDX is unchanged: its specification says to take a component with no `scope` as required.
