# B1034: the console's tree shows no finding for a source that a maker's own rule gives

- Status: mended
- Promises: P102, P215
- Tests: clients/tree_hides_a_source_with_no_line.py

## How it showed

An independent test of the console found it at a82eeb51. It needs an unusual setting.

By smelt's own rule for `source`, the uncertified SLAG is in ORE, so `peerlog audit HOOK` exits with 6. Type HOOK in the Portfolio, and press Audit. The tree has HOOK and ORE, and no finding. HOOK is no listed product, so the banner above it is green. Only the closed menu "Show the way to…" can name SLAG. Shown in 3 of 3 runs; the control passes.

## Cause

console/portfolio/tree.js draws only what the lines of `component` lead to, and never shows the audit's verdict. Show its count of findings, and list the parts that no line reaches.

## Fix

The tree shows a part that no line leads to under the product, says so, and counts its findings.
