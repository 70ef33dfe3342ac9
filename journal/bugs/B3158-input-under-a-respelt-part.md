# B3158: an input under a misspelt part is lost

- Status: mended
- Promises: P244, P160
- Tests: UnreadRowsTest, RandomUnreadRowsTest, lots/input_under_a_respelt_part.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** S-1 holds two lots of PIN, and the second row has `door` for DOOR. The first row matches the line, so the recalled second lot is not even "possibly affected".
- **Cause:** Nothing checks `lot_input.part`.
- **Fix:** Apply the check `assemblies` to it.

## How it was mended

`UnreadRowCheck` refuses an input of a part that no walk comes to, and names the part that may be meant. See [the design](../unread-rows.md), which also has the cost.
