# B3583: a line that a member's own rule gives leaves no history, so its shipped lots are cleared

- Status: open
- Promises: P244
- Tests: forms/derived_line_leaves_no_history.py
- Kind: false-pass
- Symptom: A member derives lines of `bom` or `source` from a table of its own. When a row goes, each lot that was shipped with that part passes its recall.
- Workaround: Store the lines in `bom`.

## How it showed

An independent test of the fixes found it at bfc84282, in every run.

- **Steps:** with `bom(A, P, M, 1) :- fitted(A, P, M).`, or the same for `source`, SN-1 is `affected` by a notice for PIN. A write removes the row of `fitted`, with no option, and `recalls` is complete with no finding.
- **Control:** the line is a stored row.
- **Broken:** The interface, section 7: "A member's change of its own bills does not clear a lot that it had shipped or recorded." docs/recalls.md makes no exception.

## Cause

`BillHistory` looks only at `staged.removed(BOM)`, while `form__bill_line` also reads what rules give.

## A possible fix

Compare the derived lines before and after, for the parts that `AuditInputs` says the write touches. Or make such a write take `--allow-withdrawals` while the peer has lots.
