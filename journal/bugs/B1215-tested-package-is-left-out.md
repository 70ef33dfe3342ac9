# B1215: an SPDX package is left out because its own test links it

- Status: mended
- Promises: P173
- Tests: SpdxBillTest

## How it showed

An independent test of imports found it at f859535e. It needs plain use.

A test is `TEST_OF` the expired PIN, and links one of its files. PIN is left out, and DOOR passes. a82eeb51 kept PIN there, but also dropped it where the test depends on the package itself.

## Cause

All that only tests and tools lead to was left out, even what they test.

## Fix

What a tool both serves and uses is not left out for that, and neither is a package of which it only uses a file.
