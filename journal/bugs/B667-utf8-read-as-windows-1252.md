# B667: a UTF-8 file is read as windows-1252, and loses lines

- Status: mended
- Promises: P157
- Tests: files/utf8_read_as_windows_1252.py

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

The mapping says `windows-1252`, and `only` lists `Zubehör`. The file has been saved as UTF-8, with no mark. Its line with that value is left out, and DOOR passes. Shown in 3 of 3 runs; the control passes.

## Cause

Input.java:54 notices only a byte order mark. B532 mended the other direction. Refuse a file that is valid UTF-8 with letters beyond ASCII when a one-byte encoding is named.

## Fix

Under a one-byte encoding, a file that decodes as UTF-8 with letters beyond ASCII has two readings, and is refused. See [the decision](../accounting-for-lines.md).
