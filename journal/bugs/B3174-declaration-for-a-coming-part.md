# B3174: a declaration for a part that comes on a later day stops the night

- Status: open
- Promises: P153, P248
- Tests: lots/declaration_for_a_coming_part.py
- Kind: operations
- Symptom: A declaration for a part that comes on a later day stops the night.

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** A bill has a line with a later `valid_from`, and the register has that part's declaration. The whole sync is refused: "you neither make nor buy that".
- **Cause:** `TraceChecks.has` does not read `coming_line`.
- **Fix:** Read it.
