# B744: an upload that was saved gets 429

- Status: mended
- Promises: P6, P116
- Tests: storage/saved_upload_is_refused.py

## How it showed

An independent test of storage found it at a82eeb51. It needs plain use.

One member uploads ten files of 7 MB at once, to ten relations (512 MiB heaps). Expected: those refused with 429 change nothing. Got: five 200s and six new versions; a refused file's rows are stored. Shown in 3 of 3 runs; the control passes.

## Cause

an upload's memory account can be revoked while it saves, which rightly does not stop the write. But then its reply (LoadRoutes.java:164) reserves memory if it is over 8 KiB (Exchange.java:299), and that failure becomes the refusal. Reserve the reply before the write, or drop its samples.

## Fix

A load reserves its report's memory before the write, and its reply reserves none. See [one gate](../one-gate.md).
