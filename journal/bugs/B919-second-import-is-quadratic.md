# B919: a second import that calls the components empty takes quadratic time

- Status: mended
- Promises: P99
- Tests: stress/second_import_is_quadratic.py

## How it showed

An independent test of size and load found it at a82eeb51. It needs plain use.

A document only names its product's 40,000 components, and takes 2 s. The next also calls them empty, and takes 36 s; with 4,000, under a second. The case has 50,000, on heaps of 1 GiB. Shown in 3 of 3 runs; the control passes.

## Cause

NewBills.java:109 searches all of the assembly's `imported` rows for each component, while `ImportRoute.save` holds the peer's other writes to its bills and parts. Ask `Provenance.sourcesOf` for the line.

## Fix

The search is deleted: whether the files list a part is one lookup.
