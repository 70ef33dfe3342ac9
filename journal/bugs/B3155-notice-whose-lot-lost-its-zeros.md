# B3155: a notice's lot has lost its zeros

- Status: mended
- Promises: P353
- Tests: UnreadRowsTest, lots/notice_whose_lot_lost_its_zeros.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** A maker has shipped lot `004711`. It loads a notice for `4711`. No recall finds anything.
- **Cause:** `TraceChecks.checkNotices` compares the part and the maker, and never the lot.
- **Fix:** Refuse a lot that the peer's `shipment` and `lot_input` lack, if they have one with its skeleton. Warn of any other that they lack, if they have lots of that part.

## How it was mended

`NoticeLotCheck` refuses a notice whose lot is a twin of one that the peer has shipped or recorded, whichever comes second. See [the design](../unread-rows.md), which also has the cost.
