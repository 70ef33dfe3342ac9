# B1324: an SPDX package is left out if its test uses it through a file or a helper

- Status: open
- Promises: P173
- Tests: writes/tested_package_is_left_out.py
- Kind: false-pass
- Symptom: An SPDX package that only its own test leads to, through a file or a helper, is left out of the product.

## How it showed

An independent test of the clients found it at cc548139. It is B1215 with one more step: a file of the test links the expired PIN, or its helper does, or it is `TEST_OF` one of PIN's files. PIN is left out without a word, and DOOR passes.

## Cause

`SpdxLinks` keeps a tool's subject only if the tool itself links that very element.
