# B689: a module that holds a package of its own name can't be imported

- Status: mended
- Promises: P173
- Tests: MisreadDocumentTest

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

A generator for Go nests a module's main package in it, with the same name and version. The import says that it "would seem to contain itself", and no option helps. Shown in 3 of 3 runs; the control passes.

## Cause

BillOfMaterials.java:176 merges a component with the same part only for the product. Do so for any assembly where `isSamePart` holds.

## Fix

A component that holds one with the same name, maker, group and version is merged with it, and holds what either does. With no version at all, the two may differ, and are still refused.
