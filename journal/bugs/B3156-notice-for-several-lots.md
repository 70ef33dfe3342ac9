# B3156: a notice names two lots in one field

- Status: mended
- Promises: P353, P157
- Tests: UnreadRowsTest, lots/notice_for_several_lots.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** The lot is `"H-77, H-78"`, and the maker has shipped both. Neither is recalled. A range and `All lots` are saved as silently. In a public file of 72 recalls, only one gave a bare lot.
- **Cause:** As B3155.
- **Fix:** As B3155, and refuse a lot that holds known lots between separators.

## How it was mended

`NoticeLotCheck` refuses a lot that holds a known one between separators. `FoldedNameCheck` refuses a list, a range, a pattern or bare words by their shape, so also where the peer knows no lots. See [the design](../unread-rows.md), which also has the cost.
