# B3172: an added column turns the guards off, unsaid

- Status: mended
- Promises: P253
- Tests: UnreadRowsTest, lots/added_column_turns_the_guards_off.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Add `percent: decimal = 0` to `declaration`. The install says nothing. `sync` then drops a notice with no flag. Each of the member's parts is also `unknown`, with "its maker must run `peerlog rules upgrade`", while that command says that it has the newest rules, and `status` that all is well.
- **Cause:** `TraceRules.areIn` wants the exact columns, and `TraceChecks.check` returns in silence without them, against the invariant of `SlipGate`.
- **Fix:** Read these tables by their first columns, as the others are, or refuse the install.

## How it was mended

`TraceTablesCheck` refuses rules under which the forms could no longer read the tables. Where a peer has such rules already, the guards read the tables by their first columns, and each write to them says that the forms can't.
