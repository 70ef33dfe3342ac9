# B1521: a revocation of a member's part is taken, if it is under the buyer's number

- Status: mended
- Promises: P160, P168
- Tests: audits/revocation_of_a_renumbered_members_part.py

## How it showed

An independent test of the feeds found it at 8402eae0. The table is that of feed.md, with `500120,PIN`. The buyer lists 500120 and has a site certificate. It revokes 500120, `sync` exits with 0, and DOOR still passes. With PIN written for 500120 it is refused, as since B656.

## Cause

`CrossReference.ownNumber` keeps the buyer's number, while the bill has the maker's. So `RevocationCheck.isOnlyAMembers` sees no purchase, and the revocation ends the cover of a number that no audit reaches.

## Fix

See [B1520](B1520-line-inside-a-renumbered-members-part.md).
