# B1536: an address is taken for a stray quote if its first line ends with a comma

- Status: mended
- Promises: P154
- Tests: audits/address_line_ends_with_a_comma.py

## How it showed

An independent test of the feeds found it at 8402eae0. It is B1331 with `1 Main St,` above `Springfield, IL`.

## Cause

`CsvFile.isProse` wants a space after each separator, and a line break will not do.

## Fix

A line break will do, if some other separator has its space.
