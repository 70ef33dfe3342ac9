# B660: a part stays raw after its document stops saying so

- Status: open
- Promises: P174, P175
- Tests: files/raw_outlives_its_document.py
- Kind: false-pass
- Symptom: A part stays raw after its document stops saying so.

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

One document calls GEARBOX empty. The product's next document drops that entry and calls GEARBOX `incomplete`. It is imported with no note, GEARBOX stays raw, and DOOR passes. Imported alone, the second document gives a finding. Shown in 3 of 3 runs; the control passes.

## Cause

ImportPlan.java:319 edits `raw` only for bills that are given, and nothing records that a document put the row there. A doubt about a leaf is never sent to the node. Send it, and remove the row or object.
