# B3126: loading notices takes their number times the lines bought from their maker

- Status: mended
- Promises: P304, P99
- Tests: UnreadRowsTest, size/each_notice_reads_all_lines_from_its_maker.py

## How it showed

An independent test at the system's limits found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** A member buys 200,000 lines from a mill. It loads 2,000 alerts about other parts of that mill, which recalls.md allows, for deeper tiers.
- **Seen:** No reply within 60 s, with the node's core full. The same number about parts that it buys is saved at once. 10,000 alerts beside 10,000 lines had not ended after a minute.
- **Cause:** `TraceChecks.checkNotices` calls `find(BOM, 2, maker, isAlike)` for each such notice, and so works out the skeleton of every line from that maker each time.
- **Fix:** Collect the notices' skeletons first, and pass over the lines once; or use the `PrefixSearch` of the other checks.
- **How often:** 2 of 2.

## How it was mended

Each part and maker is judged once, and like names are found by `LookAlikes`, which seeks through the sorted index. See [the design](../unread-rows.md), which also has the cost.
