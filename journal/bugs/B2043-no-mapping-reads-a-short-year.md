# B2043: no mapping reads a year of two digits

- Status: mended
- Promises: P156, P164
- Tests: ValueStylesTest

## How it showed

At 9c8c6f1b, `15-JAN-30` was refused with the advice to give the file's style, and the mapping then refused `d-MMM-yy`.

## Fix

A style may have `yy`. It reads 00 to 49 as 2000 to 2049, and the rest only with `first_year`. See [short years](../short-years.md).
