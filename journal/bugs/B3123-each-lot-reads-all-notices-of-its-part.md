# B3123: in `recalls`, each lot reads all the notices of its part

- Status: mended
- Promises: P29, P50
- Tests: TraceEdgesTest, size/each_lot_reads_all_notices_of_its_part.py

## How it showed

An independent test at the system's limits found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** A mill has 2,000 notices about old heats of one bar. A customer has used 50,000 other heats. Ask `recalls`.
- **Seen:** 100 million facts are read, which takes 89 s of the mill's core, and so the default deadline is missed. With 20 notices it takes 8 s. Notices are never dropped, so this only grows.
- **Cause:** In `TraceRules`, `form__notice` calls `form__current(P, M, …)` with only the part, and tests the lot afterwards. The index is `notice(part, maker)`, and the stored lot is not in capitals.
- **Fix:** Look a lot's notices up by its key, and by `*`, with `lot_spelling` as for inputs.
- **How often:** 3 of 3.

## How it was mended

The store now indexes a lot's folded key itself (`Spellings`), in the write that saves the fact, and makes that index anew at a start if another release has written since. No answer reads the spellings in `lot_spelling`. A lot looks up its own notices, and those for `*`. See [the design](../what-a-recall-reads.md), which also has the cost.
