# B2123: `HEAD`, a wrong method, `q=0` and the challenge are answered against the RFCs

- Status: mended
- Promises: P94
- Tests: HttpSemanticsTest

## How it showed

At 9c8c6f1b, `HEAD` and a wrong method got 404. No reply had `Date`, and a cache could keep an audit. `Accept: text/csv;q=0` got CSV, and the challenge was a bare `Bearer`.

## Fix

Each is as RFC 9110 and RFC 6750 ask. See [HTTP's own rules](../http-semantics.md).
