# B1485: a file that breaks off inside a bill is taken, if that bill has gained a line

- Status: mended
- Promises: P210, P158
- Tests: audits/cut_bill_has_gained_a_line.py, SyncCommandTest

## How it showed

An independent test of the feeds found it at 68a74ac1. DOOR gains one line, and the file ends inside the quantity before its uncertified last part. `sync` exits with 0, stores 1 for 12, and DOOR passes. With no new line it is refused, as feed.md says.

## Cause

The mend of B610, `ShortBillCheck.refuseBrokenOffBills`, compares how many lines the bill has, and not whether one goes.

## Fix

The check asks whether any line of that bill goes, whatever is added. A line whose quantity alone changes has not gone.
A program that never ends its last line is now also refused on a night when it replaces a part in that last bill. [B1590](B1590-new-lines-hide-a-large-cut.md) is the same mistake in the guard on large losses.
