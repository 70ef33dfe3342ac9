# B1324: an SPDX package is left out if its test uses it through a file or a helper

- Status: mended
- Promises: P173
- Tests: SpdxBillTest

## How it showed

An independent test of the clients found it at cc548139. It is B1215 with one more step: a file of the test links the expired PIN, or its helper does, or it is `TEST_OF` one of PIN's files. PIN is left out without a word, and DOOR passes.

## Cause

`SpdxLinks` keeps a tool's subject only if the tool itself links that very element.

## Fix

A file that a tool serves stands for its packages, and those stay if the tool leads to them by any links.
