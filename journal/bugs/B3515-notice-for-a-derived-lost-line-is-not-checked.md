# B3515: a notice is not checked against a lost line that a rule gave, or that left before the first lot

- Status: mended
- Promises: P244, P245
- Tests: TraceEdgesTest, lots/lost_line_escapes_the_check_of_notices.py

## How it showed

It is what the fix of [B3584](B3584-notice-for-a-lost-line-is-not-checked.md) leaves, once B3580 and B3583 are mended. It was found by reading the code.

## Cause

`LostLines.Keeper` was a second writer of the history. It saw only stored lines, and only at a peer with lots.

## How it was mended

`BillHistory` writes the row for every line that it keeps, and `Keeper` is gone. The checks also see the derived lines that the write in hand takes away.
A peer with no lots of its own has its notices compared with the lost lines, but a notice for its own retired part is still refused: only a customer that traces the part would read it.
The two tests `aMisspeltNoticeIsRefused…` failed without the fix.

**Cost:** at a peer with no lots, one more row for each part and supplier that leaves a bill.
