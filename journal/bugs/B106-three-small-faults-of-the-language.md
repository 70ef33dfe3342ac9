# B106: an over-long fact is installed, a legal rule ends with `limit`, and U+2028 breaks a form

Status: open

## How it showed

A fact of 40 KiB was installed in a program. A rule of 200 calls always ended with `limit`, over two facts. U+2028 before `?-` in a form's value gave 400. This breaks P50, P67, P68 of [the promises](../../docs/promise-list.md).

## Cause

`ClauseReader` does not check a fact's size. Nested refinements use up the plan's fuel (as in B55). `Form` splits its text at any Unicode line end.

## Fix

None has been made. The next thing to try: check the size, mend B55, and split only at line feeds.

## Test

`acceptance/cases/run.py B106` runs `language/small_promises.py`, which CI expects to fail.
