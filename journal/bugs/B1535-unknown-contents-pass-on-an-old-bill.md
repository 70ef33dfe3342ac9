# B1535: a component whose contents are called unknown passes on its last version's bill

- Status: mended
- Promises: P178, P179
- Tests: audits/unknown_contents_pass_on_an_old_bill.py

## How it showed

An independent test of the feeds found it at 8402eae0. DOOR's first document has version 1 of HINGE, with a LEAF. The next has version 2, with no contents and a composition that calls them `unknown`. The import exits with 0, and DOOR passes. If it lists the LEAF as well, it is refused as incomplete.

## Cause

`BillOfMaterials` marks the part as incomplete, but the node heeds that only for a raw part (`RawParts.update`), or one whose bill is given (`ImportPlan.check`).

## Fix

The import is refused as incomplete if only these products' earlier documents gave the bill. One that files or the part's own document gave stays.
