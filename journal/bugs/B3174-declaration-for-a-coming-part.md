# B3174: a declaration for a part that comes on a later day stops the night

- Status: mended
- Promises: P153, P248
- Tests: UnreadRowsTest, lots/declaration_for_a_coming_part.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** A bill has a line with a later `valid_from`, and the register has that part's declaration. The whole sync is refused: "you neither make nor buy that".
- **Cause:** `TraceChecks.has` does not read `coming_line`.
- **Fix:** Read it.

## How it was mended

`KnownParts` counts the parts of `coming_line`.
