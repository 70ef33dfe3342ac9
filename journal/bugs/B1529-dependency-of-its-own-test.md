# B1529: an SPDX package is left out if it is a test dependency of its own test

- Status: mended
- Promises: P173
- Tests: audits/dependency_of_its_own_test.py

## How it showed

An independent test of the feeds found it at 8402eae0. It is B1215 and B1324 with the link written from the other end. The non-member's PIN is left out, and DOOR passes. With `DEPENDENCY_OF` it stays.

## Cause

`SpdxBill.add` makes PIN a tool, though it serves only its own test, and `SpdxLinks.finish` keeps no subject that is a tool itself.

## Fix

A package is left out only if links tie it to something that is shipped. Tools that serve only each other stay in the bill, however their links are written.
