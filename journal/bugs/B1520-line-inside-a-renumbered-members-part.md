# B1520: a line inside a member's part is taken, if the table of parts renumbers that part

- Status: mended
- Promises: P160, P168
- Tests: audits/line_inside_a_renumbered_members_part.py

## How it showed

An independent test of the feeds found it at 8402eae0. The table is that of feed.md, with `500121,LATCH`. DOOR buys 500121 from rivet-co, the list of parts has it, and a line puts a non-member's GREASE into it. `sync` exits with 0, and DOOR and the portfolio pass. With LATCH written for 500121 it is refused, as since B350.

## Cause

`CrossReference.number` keeps the buyer's number for an assembly if the table names no supplier, so `BoughtPartCheck` sees no purchase of it. `numberAt` notes a renaming only for non-members (B675).

## Fix

The reader tells the node which numbers a bill or a revocation has kept though the table of parts renames them, in the section option `renumbered`. The gate looks for purchases under those numbers too, so the bill and the purchase may come in different commands.
Refusing in the reader was weighed. It can't tell a new row from an old one, or see a stored use of the buyer's own part.
