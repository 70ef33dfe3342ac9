# B3171: a restricted `*` matches nothing

- Status: mended
- Promises: P157
- Tests: UnreadRowsTest, lots/restricted_star_matches_nothing.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: `restricted` has the value `*`, which means any as a lot or a declared part. It matches nothing.
- Cause: `Identifiers.MARKS_ALONE` spares a star, and nothing reads it here.
- Fix: Refuse it, or let it mean any.

## How it was mended

`FoldedNameCheck` refuses `*` as a topic or a value.
