# B662: SPDX links that start at a file are dropped

- Status: mended
- Promises: P173, P178
- Tests: SpdxBillTest

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

DOOR contains a file, which has a `STATIC_LINK` to a non-member's package. A member's part also depends on that package. It is left out as being inside the member's part, and DOOR passes. Shown in 3 of 3 runs; the control passes.

## Cause

SpdxBill.java:228 returns unless the link starts at a package, which also skips the doubts below it. Give a file's links to the packages that contain it.

## Fix

`SpdxLinks` gives a file's links, and its doubts, to the packages that contain it, or else to the product. A link to a file leads to that file's package.
