# B658: a respelt assembly is imported as a new raw part

- Status: mended
- Promises: P176, P178
- Tests: NewNumbersTest

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

HINGE holds the expired PIN. A one-level document lists `Hinge`, with an empty entry. Expected a refusal. `Hinge` goes into `part` and `raw`, the site certificate covers it, and DOOR passes. `--with-versions`, which refusals advise, does the same with `HINGE@B` (seen once). Shown in 3 of 3 runs; the control passes.

## Cause

ImportPlan.java:182 compares only products with the stored names, and NewBills.java:83 guards only the exact number. Compare each new own component too.

## Fix

Each new component without contents is looked up among the stored assemblies, and the listed parts that are not raw: by skeleton, and without a group, revision or version.
