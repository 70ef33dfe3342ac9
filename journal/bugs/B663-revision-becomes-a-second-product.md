# B663: a revision in a product's name makes a second product

- Status: mended
- Promises: P178
- Tests: NewNumbersTest

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

DOOR has a clean bill. Import `DOOR_Rev_B`, which holds the expired PIN. Expected the refusal that `DOOR rev B` gets. It is taken, and DOOR still passes. Dry runs of `DOOR Rev. 02`, `DOOR-1.2.0`, `DOOR:latest` and the name `doors/DOOR` are not refused either. Shown in 3 of 3 runs; the control passes.

## Cause

Spelling.java:94 and :127 allow only a few short suffixes. For a new product, object when its name is a stored product's with a separator and a revision or version.

## Fix

`Revisions` finds a name's stems, without a group and a suffix that is a revision, a version, a date or a tag. They are looked up by skeleton, in both directions and for any number of products.
