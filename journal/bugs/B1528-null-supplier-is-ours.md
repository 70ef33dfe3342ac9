# B1528: a component whose supplier is `null` passes as the member's own

- Status: open
- Promises: P178
- Tests: audits/null_supplier_is_ours.py
- Kind: false-pass
- Symptom: An imported component whose supplier is JSON's `null` is taken for your own without a word, and your site certificate passes it.

## How it showed

An independent test of the feeds found it at 8402eae0. It is B607 with the blank that a script writes for an empty field of a database. The import exits with 0, and DOOR passes. With an empty name it is refused. A dry run takes SPDX's `"supplier": null` too.

## Cause

`CycloneDxDocument.component` tests `hasNonNull`, so a null counts as a field that is left out. `SpdxBill.checkIsRead` lets a null through as well.
