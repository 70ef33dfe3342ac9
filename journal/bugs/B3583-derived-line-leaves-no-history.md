# B3583: a line that a member's own rule gives leaves no history, so its shipped lots are cleared

- Status: mended
- Promises: P244
- Tests: TraceEdgesTest, forms/derived_line_leaves_no_history.py

## How it showed

An independent test of the fixes found it at bfc84282, in every run.

- **Steps:** with `bom(A, P, M, 1) :- fitted(A, P, M).`, or the same for `source`, SN-1 is `affected` by a notice for PIN. A write removes the row of `fitted`, with no option, and `recalls` is complete with no finding.
- **Control:** the line is a stored row.
- **Broken:** The interface, section 7: "A member's change of its own bills does not clear a lot that it had shipped or recorded." docs/recalls.md makes no exception.

## Cause

`BillHistory` looks only at `staged.removed(BOM)`, while `form__bill_line` also reads what rules give.

## How it was mended

`DerivedLines` asks the rules for the lines of each assembly that the write's rows name, before and after, and `BillHistory` keeps those that have gone. A write to a table that gives lines now passes the gate. A change of the rules themselves still keeps no lines.

**Cost:** none under the standard rules. With rules for lines, two questions for each assembly that a write names, and one for each assembly in the member's own tables if any line is lost.
