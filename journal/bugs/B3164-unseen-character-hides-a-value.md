# B3164: an unseen character hides a declared value

- Status: mended
- Promises: P160, P246
- Tests: WorldTracesTest, lots/unseen_character_hides_a_value.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** The value is `lead` with a zero-width space. The screen passes, and prints `lead` among the values. A lot with that character is refused.
- **Cause:** `TraceChecks.checkNames` leaves out `declaration` and `restricted`, though `CASELESS` lists their columns.
- **Fix:** Check them too.

## How it was mended

Lots, topics and values are now compared by `Folding.keyOf`, at the maker and at the origin. See [the design](../what-a-recall-reads.md), which also has the cost.
