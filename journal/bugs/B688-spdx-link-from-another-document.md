# B688: a valid SPDX link from another document is called invalid

- Status: mended
- Promises: P173, P178
- Tests: SpdxBillTest

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

`DocumentRef-tools:SPDXRef-compiler BUILD_TOOL_OF` the product gives "is not valid SPDX: Missing SPDX element". SPDX 2.3 allows another document's element on either side. Shown in 3 of 3 runs; the control passes.

## Cause

SpdxBill.java:91 hands all links to a library that can't hold those. Take them out first, and count the inverse kinds as `incomplete`.

## Fix

Such links are taken out before the library reads the document. One that brings a part makes the bill incomplete, and the others change nothing.
