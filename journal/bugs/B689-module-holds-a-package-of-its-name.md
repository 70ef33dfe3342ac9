# B689: a module that holds a package of its own name can't be imported

- Status: open
- Promises: P173
- Tests: files/module_holds_a_package_of_its_name.py
- Kind: operations
- Symptom: A module that holds a package of its own name can't be imported.

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

A generator for Go nests a module's main package in it, with the same name and version. The import says that it "would seem to contain itself", and no option helps. Shown in 3 of 3 runs; the control passes.

## Cause

BillOfMaterials.java:176 merges a component with the same part only for the product. Do so for any assembly where `isSamePart` holds.
