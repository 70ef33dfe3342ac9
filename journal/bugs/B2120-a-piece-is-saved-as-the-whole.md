# B2120: a `PUT` with `Content-Range` erases the other rows

- Status: mended
- Promises: P94
- Tests: HttpSemanticsTest

## How it showed

A comparison with RFC 9110 found it at 9c8c6f1b. The piece was taken for the whole file.

## Fix

Any request but a `GET` or `HEAD` gets 400 for that header. See [HTTP's own rules](../http-semantics.md).
