# B801: the Portfolio's Audit button audits the past, so a revoked product looks clean

- Status: mended
- Promises: P102, P215
- Tests: ConsoleFreshnessIT

## How it showed

An independent test of the clients found it at a82eeb51. It needs plain use.

Open the Portfolio. A supplier then revokes a certificate. Type the product's number and press Audit: the tree has no finding, while `peerlog audit` exits with 6. Nothing says that the tree is of an earlier time. Shown in 3 of 3 runs; the control passes.

## Cause

console/portfolio/view.js gave every tree the `as_of` and `today` of the page's first answer, so that it would agree with the table.

## Fix

Every tree is a new audit, whether the button or a row asked for it. It has its own verdict, with the node's count, the time, and "Audit again".
Keeping the table's versions for a chosen row was rejected: a click looks like a question, and would still have shown the past. So a tree can now differ from an older table beside it, and both are dated.
