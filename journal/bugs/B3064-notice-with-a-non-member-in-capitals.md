# B3064: a notice with a non-member's name in capitals is saved, and never counts

- Status: mended
- Promises: P353
- Tests: UnreadRowsTest, clients/notice_with_a_non_member_in_capitals.py

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** The bill has TAPE from `Stickwell`, and the notice has `STICKWELL`. The load exits with 0, and warns that you "neither make nor buy" it. `recalls` passes. A member's name in capitals is refused, and so is the part in another case.
- **Cause:** `TraceChecks.checkNotices` looks for a like name only among the members.
- **Fix:** compare the maker with the part's suppliers in `bom` and `lot_input`, and with `outside`.

## How it was mended

`NoticeMakerCheck` refuses a maker that is like one of the part's suppliers, or that the peer does not know while it has the part. It also judges a bill that respells the supplier. See [the design](../unread-rows.md), which also has the cost.
