# B188: a CSV upload could be saved in the wrong columns

- Status: mended
- Promises: P9, P94
- Tests: RoutesTest

## How it showed

A reviewer suspected it from the code. An upload with the header `a,b` was still accepted after new rules had declared the relation as `b,a`, so each value went into the other column. It was shown with a real store, and not on real nodes. This breaks P9, P94 of [the promises](../../acceptance/promises.md).

## Cause

`CsvLoad` checks the header and fills in defaults by the declaration at the start of the upload. Each chunk then went to the primary as plain rows, which fit any declaration with the same types.

## Fix

A chunk carries the declaration by which it was read. The primary refuses it with `columns_changed` unless the relation, just before that chunk's version, still has those names, types and defaults. A column that has been added with a default is no obstacle.

## Test

`RoutesTest.aCsvUploadIsNeverSavedUnderOtherColumnsThanItsHeaderNamed` failed without the fix.

## Cost

An upload also ends if a column is merely renamed meanwhile, since that can't be told from a change of order. Its error says how many rows were saved.

## Attempts to break it

A tester held an upload after its header on real nodes, and changed the rules. It was refused with no row saved when the columns were swapped, renamed, retyped or cut, and when the relation was dropped. Its row was saved rightly when a column with a default was added, when a column got a default, and when a swap was undone.
