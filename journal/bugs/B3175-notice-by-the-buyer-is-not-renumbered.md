# B3175: with a table of parts, a notice can't name a non-member's part by its buyer

- Status: mended
- Promises: P352, P168
- Tests: lots/notice_by_the_buyer_is_not_renumbered.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** The table renames 500200 from a non-member. A notice for `500200` of acme is refused, and told to "write the number as your bills do", which it does.
- **Cause:** `CrossReference.numberAt(self, …)` finds no entry, while `bom` and `raw` are renamed.
- **Fix:** Use `ownNumber` for a notice or declaration whose maker is the peer.

## How it was mended

Where a notice, a declaration or an input has the peer as its maker, and the table of parts has no entry for that, it gets the number that `raw` gets.
