# B1528: a component whose supplier is `null` passes as the member's own

- Status: mended
- Promises: P178
- Tests: audits/null_supplier_is_ours.py

## How it showed

An independent test of the feeds found it at 8402eae0. It is B607 with the blank that a script writes for an empty field of a database. The import exits with 0, and DOOR passes. With an empty name it is refused. A dry run takes SPDX's `"supplier": null` too.

## Cause

`CycloneDxDocument.component` tests `hasNonNull`, so a null counts as a field that is left out. `SpdxBill.checkIsRead` lets a null through as well.

## Fix

In both formats, a null is a blank name, and not a field that is left out.
