# B1126: Python saves a frame's bytes and lists as it would print them

- Status: mended
- Promises: P213
- Tests: clients/frames_bytes_are_saved_as_printed.py

## How it showed

An independent test of the clients found it at 76f00299. A frame's cell `b"PIN"` is saved as the part `b'PIN'`, and a list as `['A', 'B']`. A certificate with the remark `b"Suspended"` passes. Release 0.2.0 raises `TypeError` for each.

## Cause

`cell` in `_upload.py` wrote `str(value)` for any type that it did not know.

## Fix

Bytes are read as UTF-8, and a collection raises `TypeError`.
