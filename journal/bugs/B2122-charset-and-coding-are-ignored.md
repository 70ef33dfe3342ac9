# B2122: a body's `charset` and `Content-Encoding` are ignored

- Status: mended
- Promises: P94, P116
- Tests: HttpSemanticsTest

## How it showed

At 9c8c6f1b, a CSV body was read as UTF-8 whatever its type said, and a compressed one got `bad_csv`.

## Fix

CSV and rules are decoded by their `charset`. An unknown one, or a compressed body, gets 415.
