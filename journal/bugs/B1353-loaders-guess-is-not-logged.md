# B1353: a loader's dry run confirms a guess, and is not logged

- Status: mended
- Promises: P92, P107
- Tests: access/loaders_guess_is_not_logged.py

## How it showed

An independent test of the operator's tools found it at cc548139.

SECURITY.md says that a dry run can confirm a guess, and is logged. A line with a wrong quantity gets 400 exactly if the bill has that part, and leaves no entry. Nor does `import --dry-run`. A replacement with `where` gives the number of matching rows, and is logged with none.

## Cause

`Gate` read the counts out of a successful reply. A refusal is none, and an import's reply has other fields.

## Fix

`Load` itself notes the matches of every attempt that is a dry run or is refused, whichever way it came in. Rows that it would remove count, and so does each problem, so the number may be too high. An import that is refused before it has rows is logged with none.
