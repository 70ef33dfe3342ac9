# B898: an answer goes on after its export is withdrawn

- Status: mended
- Promises: P110
- Tests: access/answer_outlasts_its_export.py

## How it showed

An independent test of roles, exports and records found it at a82eeb51. It needs plain use.

An auditor reads its own peer's 200,000 prices slowly. After about 7,000, the owner withdraws the export, with 200. The auditor reads slowly for 4 s more, then gets all the rest, and `complete`. Revoking its token does stop that answer. Shown in 3 of 3 runs; the control passes.

## Cause

Only a working site checked exports. Rows that waited for a slow reader were sent for as long as it read.

## Fix

`ReadRight` is asked before each part of an answer, about the token and about the asked peer's exports. Rows that another peer has already sent can't be recalled.
