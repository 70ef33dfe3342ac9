# B901: a supplier writes lines of its own into a digest

- Status: mended
- Promises: P187
- Tests: access/supplier_starts_a_line_in_a_digest.py

## How it showed

An independent test of roles, exports and records found it at a82eeb51. It needs a hostile member.

A maker, with `skip_check=names`, puts U+2028 in a part's number. Wherever that Unicode line break counts, the digest's `text` now has the lines "In all: 0 findings…" and "Resolved:", with the real finding under them. Line feeds are escaped. Shown in 3 of 3 runs; the control passes.

## Cause

`Screen.harmless` left out U+2028 and U+2029.

## Fix

It escapes both.
