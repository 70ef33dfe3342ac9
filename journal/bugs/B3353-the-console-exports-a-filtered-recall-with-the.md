# B3353: the console exports a filtered recall with the other customers' rows

- Status: mended
- Promises: P215
- Tests: clients/console_exports_and_shows_what_is_on_screen.py

## How it showed

An independent test of the console in Chromium found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Steps: Filter a recall to one customer, and export it.
- Expected: The rows on screen, or a word that it has all.
- Got: All rows, with the other customers' names.

## Fix

An export has the rows on screen. If a filter hides some, its first line says so, since it could otherwise look clean. The audit record stays whole.
