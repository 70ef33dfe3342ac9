# B3154: a part that is respelt leaves its notice and declaration behind

- Status: mended
- Promises: P248, P353
- Tests: UnreadRowsTest, RandomUnreadRowsTest, lots/respelt_part_leaves_its_notice_behind.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** A maker recalls all of `00417`, and declares lead in it. The next night its bill and lists have `417`, and the other two files are unchanged. The sync is taken, and its customer's recall and screen now pass.
- **Cause:** `TraceChecks.check` runs only if a traced table is touched, and `checkNames` and `checkNotices` read only added rows.
- **Fix:** As `LeftBehindRevocationCheck` does: refuse a write that leaves such a row matching nothing while a like or renumbered part stays in use.

## How it was mended

`UnreadRowCheck` judges each stored row whose part gains or loses a place, and `RespeltParts` refuses a write that leaves it behind a twin. See [the design](../unread-rows.md), which also has the cost.
