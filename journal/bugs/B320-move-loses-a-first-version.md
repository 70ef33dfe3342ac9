# B320: a plain move can end a query with `version_gone`

- Status: open
- Promises: P34, P47
- Tests: promise-check/move
- Kind: operations
- Symptom: Rarely, a query that runs while a copy moves ends as incomplete with `version_gone`, though the other copy stayed up and in reach.
- Workaround: Ask again.

## How it showed

In one of seven runs of the promise check's `move` at ae5fb227, with seed 910101. One query ended so, beside 7,892 complete ones, after three attempts and 0.9 s.
Its peer's replica was being moved, with no kill or cut, and the primary was serving. No row was wrong.

## Cause

Not traced. The verdict comes from [the rule for first versions](../first-versions.md), by which the copy that stays should have held its version for the retry.

## It can fail CI

`expected.py` does not excuse `P34 first_version`, so the part `promises-move` fails when this shows. Its seed is fixed, but its timing is not. The check is right, and is unchanged.
