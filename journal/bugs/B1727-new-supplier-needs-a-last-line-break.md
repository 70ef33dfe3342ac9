# B1727: a whole file with no last line break can't change a supplier

- Status: mended
- Promises: P153, P154
- Tests: audits/new_supplier_needs_a_last_line_break.py, audits/cut_takes_a_second_source.py

## How it showed

An independent test of the mends to the feeds found it at f6ec40e1. The same file with a line break is taken. Beside such a file, a line can't be deleted from another file's bill either. 0.2.0 and 8402eae0 take all these nights.

## Cause

Since the mend of B1485, `ShortBillCheck.brokenOffBill` counts a line as gone though its part stays in the bill. In a file that is not grouped it counts every bill, even one that the file never names.

## Fix

A line has not gone if its part gains as many lines in that bill as it loses. That does not hold for the part of the file's last line, since the cut may be in its supplier's name, or just before its second source.
A cut is still missed if all that it takes is a part's old source, on the night that a new one comes further up the file.
[B1781](B1781-unended-file-holds-up-another.md) has the bills of other files.
