# B3161: a notice under your own name, for a member's part that you list, never counts

- Status: mended
- Promises: P353, P245
- Tests: UnreadRowsTest, lots/own_notice_for_a_listed_members_part.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** acme's `part` also has the bought PIN, which the standard rules allow for. Its notice has `maker` acme, as `defaults.maker = self` would give. With PIN not in `part`, that is refused.
- **Cause:** `TraceChecks.has` takes any row of `part` or `raw` for a part that the peer makes.
- **Fix:** Do not, if the bills have that number only from members.

## How it was mended

To `KnownParts`, a row in `part` or `raw` does not make a member's part the peer's own. The notice is refused, and told to name that member, unless the peer ships that part itself. See [the design](../unread-rows.md), which also has the cost.
