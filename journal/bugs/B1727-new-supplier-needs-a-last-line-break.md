# B1727: a whole file with no last line break can't change a supplier

- Status: open
- Promises: P153, P154
- Tests: audits/new_supplier_needs_a_last_line_break.py
- Kind: operations
- Symptom: A `bom` file with no last line break is refused when a line changes its supplier, in its last bill or, if it is sorted by part, in any bill.
- Workaround: End the last line.

## How it showed

An independent test of the mends to the feeds found it at cf64033d. The same file with a line break is taken. Beside such a file, a line can't be deleted from another file's bill either. 0.2.0 and 8402eae0 take all these nights.

## Cause

Since the mend of B1485, `ShortBillCheck.brokenOffBill` counts a line as gone though its part stays in the bill. In a file that is not grouped it counts every bill, even one that the file never names.
