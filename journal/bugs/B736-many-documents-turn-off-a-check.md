# B736: among over 200 new products, a revision is not noticed

- Status: mended
- Promises: P178
- Tests: writes/many_documents_turn_off_a_check.py

## How it showed

An independent review of the ways to write facts found it at a82eeb51. It needs plain use.

Import `DOOR rev B`, with the expired PIN, beside 300 other new products. It is taken with no note, and DOOR passes on its old bill. Beside 100, it is refused. Shown in 3 of 3 runs; the control passes.

## Cause

ImportPlan.java:197 compares only 200, in the order of their hashes. `SlipCheck.MOST_COMPARED`, `MOST_IDLE`, `MOST_SITES` and `MOST_ROWS_OF_A_KEY` also end a check in silence. Look names up by a key.

## Fix

New products are indexed by their stems and by `Spelling.keys`, and each stored assembly is looked up there. There is no cap. `NewNumbersTest` shows it too.
