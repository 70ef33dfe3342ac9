# B675: the table of parts cuts a non-member's assembly off from its bill

- Status: mended
- Promises: P160, P168
- Tests: files/parts_table_cuts_off_a_bill.py

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

The table is `part,maker_part`, as in the guide. DOOR buys 500130 from a non-member that acme vouches for; it is in part.csv, and holds the expired PIN. The purchase becomes F-88, its own lines stay under 500130, and DOOR passes. Shown in 3 of 3 runs; the control passes.

## Cause

CrossReference.java:114 renames only if the table names exactly one supplier, while `numberAt` always does. Revocations miss the part in the same way (seen once). Rename alike everywhere, or refuse.

## Fix

`CrossReference` refuses a number that a purchase from a non-member loses and a bill or revocation keeps. See [the decision](../accounting-for-lines.md).
