# B3160: a notice that misspells a non-member is not refused

- Status: mended
- Promises: P353
- Tests: UnreadRowsTest, lots/notice_with_a_respelt_non_member.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** The bill has `Pin Works`, and the notice `PIN WORKS`. There is only the warning that is meant for deeper tiers, which says that acme does not buy the part.
- **Cause:** `checkNotices` looks for a like maker only among the members.
- **Fix:** Refuse a notice for a number that the peer makes or buys, if its maker is like one of that number's suppliers, or is neither a member nor in `outside`.

## How it was mended

`NoticeMakerCheck` refuses a maker that is like one of the part's suppliers, or that the peer does not know while it has the part. It also judges a bill that respells the supplier. See [the design](../unread-rows.md), which also has the cost.
