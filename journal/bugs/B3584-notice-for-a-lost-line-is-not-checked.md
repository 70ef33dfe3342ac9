# B3584: a notice for a part that has left the bills is not checked against it

- Status: mended
- Promises: P244, P245
- Tests: UnreadRowsTest, RandomUnreadRowsTest, lots/notice_for_a_lost_line_is_not_checked.py

## How it showed

An independent test of the fixes found it at bfc84282, in every run.

- **Steps:** two parts leave DOOR's bill, `part` and `raw`, after S-1 was shipped. Both misspelt notices are saved, with the warning for a deeper tier, and S-1 passes. The rightly spelt one gets the very same warning, and counts.
- **Refused wrongly:** a notice for the own PIN, or for `00417` under the buyer's name. The write that retires a part with a notice is refused too, with the advice to keep the part "or drop the row", though that row is the finding.
- **Control:** while the parts are in the bill, both slips are refused, and the own notice is taken.
- **Broken:** the interface, section 7: a notice that no recall could read is refused.

## Cause

`KnownParts.reach` and `search` do not read the lost lines in `lot_spelling`, which the walks do.

## How it was mended

`LostLines` finds the lost lines by their part, those of the write in hand too, and `KnownParts` gives them to the checks of notices. See [the design](../unread-rows.md#lines-that-have-left-the-bills).
It costs one more row of `lot_spelling` for each part and supplier that leaves a bill.
