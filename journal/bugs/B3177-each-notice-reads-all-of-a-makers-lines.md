# B3177: each notice for a deeper tier reads all the lines from its maker

- Status: mended
- Promises: P304
- Tests: UnreadRowsTest, lots/each_notice_reads_all_of_a_makers_lines.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** acme has 100,000 lines from rivet-co. A write of 300 serial numbers of a part that it does not buy took 22 to 44 s on two cores, against 0.1 s for a part that it buys. A `load` of 2,000 took 143 s. Another small write was not held up.
- **Cause:** `checkNotices` calls `find(BOM, 2, maker, isAlike)` for each row, and works out both skeletons for each line.
- **Fix:** Judge each part and maker once, and look the skeleton up as the other checks do.

## How it was mended

Each part and maker is judged once, and like names are found by `LookAlikes`, which seeks through the sorted index. See [the design](../unread-rows.md), which also has the cost.
