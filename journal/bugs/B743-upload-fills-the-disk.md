# B743: an upload of under 4 MB is not checked for room, fills the disk and stops the primary

- Status: mended
- Promises: P118
- Tests: storage/upload_fills_the_disk.py

## How it showed

An independent test of storage found it at a82eeb51. It needs an ordinary fault.

The primary's disk has 10 MiB free. Upload 3.5 MB. Expected: 503, and the copy serves on, as it does for 6 MB (the control). Got: "No space left on device"; the copy is `stopped`, and answers no query until its node restarts. Shown in 3 of 3 runs; the control passes.

## Cause

ScratchFile.java:47 first looks at the disk after 8 MiB of scratch, and Comparison.java:171 only if the write is large. Check in `toWrite` always, and count the log's copy too.

## Fix

See [the reserve](../disk-reserve.md). An upload that needs a temporary file is checked for room with each mebibyte of that, and again before it is saved. Every write is checked when it is prepared.
