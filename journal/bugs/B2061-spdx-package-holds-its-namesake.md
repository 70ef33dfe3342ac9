# B2061: an SPDX package that holds one of its own name can't be imported

- Status: mended
- Promises: P173
- Tests: SpdxBillTest

## Cause

[B689](B689-module-holds-a-package-of-its-name.md) joined the two only if they had a version.

## Fix

With no version they are joined too, if a bare link is all that is between them, as is always so in SPDX. The part holds what either does, so no line is lost.
One that is nested in its namesake or has a quantity, and has no version, may be a piece of it, and is still refused.
