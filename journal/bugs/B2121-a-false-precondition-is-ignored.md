# B2121: a write with a false `If-Match` is saved

- Status: mended
- Promises: P94
- Tests: HttpSemanticsTest

## How it showed

A comparison with RFC 9110 found it at 9c8c6f1b. No route read any precondition.

## Fix

Every route answers 412 to an ETag in `If-Match`, and every write to `If-None-Match: *` and `If-Unmodified-Since`. See [HTTP's own rules](../http-semantics.md).
