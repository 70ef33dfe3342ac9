# B840: a DataFrame that is sent with a mapping file changes its values: 1.125 becomes 1125

- Status: mended
- Promises: P113, P213
- Tests: clients/frame_is_read_in_the_mappings_style.py

## How it showed

An independent test of the clients found it at a82eeb51. It needs plain use.

Pandas reads an ERP's export rightly. The frame is synced with that export's mapping, which has `numbers = "1.234,5"`, as in feed.md, and `encoding = windows-1252`. The peer stores 1125 for 1.125, and `GEHÃ„USE` for `GEHÄUSE`, with no warning. Shown in 3 of 3 runs; the control passes.

## Cause

python/peerlog/_upload.py:55 always writes UTF-8, points and a header, and the node reads that in the mapping's style. Likewise `header = […]` stores the frame's header as a row. Mark such parts, so that the node ignores the mapping's keys of style for them.

## Fix

A frame is sent as a part of its own kind, with quotes around texts alone. The node reads it as UTF-8 with commas, and applies the mapping's style of numbers only to texts.
