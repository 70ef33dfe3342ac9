# B660: a part stays raw after its document stops saying so

- Status: mended
- Promises: P174, P175
- Tests: SourcesTest, RandomSourcesTest

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

One document calls GEARBOX empty. The product's next document drops that entry and calls GEARBOX `incomplete`. It is imported with no note, GEARBOX stays raw, and DOOR passes. Imported alone, the second document gives a finding. Shown in 3 of 3 runs; the control passes.

## Cause

ImportPlan.java:319 edits `raw` only for bills that are given, and nothing records that a document put the row there. A doubt about a leaf is never sent to the node. Send it, and remove the row or object.

## Fix

`imported` records which documents call a part empty, and the row goes with the last of them. A doubt about a leaf is sent to the node, and needs `--force` if another source calls the part raw.
