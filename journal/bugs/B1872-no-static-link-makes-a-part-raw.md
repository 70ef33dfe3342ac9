# B1872: an SPDX package with no static link is taken for empty

- Status: mended
- Promises: P174
- Tests: audits/no_static_link_makes_a_part_raw.py, SpdxBillTest

## How it showed

A reading of the code suspected it, and it was reproduced at fae2f5a7. `GEARBOX STATIC_LINK NONE` makes GEARBOX raw, and its product passes on a site certificate.

## Cause

A link of any kind to `NONE` was read as "contains nothing".

## Fix

Only `CONTAINS NONE` and `DEPENDS_ON NONE` say so, and any other link to `NONE` says nothing.
`DEPENDS_ON NONE` was suspected too, but stays. Dependencies are a bill's lines, the manual of 0.2.0 promises it, and it is what an empty entry says in CycloneDX. A package that also contains something, or `NOASSERTION`, is not raw.
[B2202](B2202-no-dependencies-makes-an-assembly-raw.md) has since reversed that.
