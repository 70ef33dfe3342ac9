# B1485: a file that breaks off inside a bill is taken, if that bill has gained a line

- Status: open
- Promises: P210, P158
- Tests: audits/cut_bill_has_gained_a_line.py
- Kind: false-pass
- Symptom: An export that breaks off in mid-line makes a failing product pass, if that bill has gained as many lines as the cut takes.

## How it showed

An independent test of the feeds found it at 68a74ac1. DOOR gains one line, and the file ends inside the quantity before its uncertified last part. `sync` exits with 0, stores 1 for 12, and DOOR passes. With no new line it is refused, as feed.md says.

## Cause

The mend of B610, `ShortBillCheck.refuseBrokenOffBills`, compares how many lines the bill has, and not whether one goes.
