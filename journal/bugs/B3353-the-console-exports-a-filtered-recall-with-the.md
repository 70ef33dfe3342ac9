# B3353: the console exports a filtered recall with the other customers' rows

- Status: open
- Promises: P215
- Tests: none
- Kind: operations
- Symptom: The console exports a filtered recall with the other customers' rows.

## How it showed

An independent test of the console in Chromium found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Steps: Filter a recall to one customer, and export it.
- Expected: The rows on screen, or a word that it has all.
- Got: All rows, with the other customers' names.
