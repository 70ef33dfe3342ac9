# B3154: a part that is respelt leaves its notice and declaration behind

- Status: open
- Promises: P248, P353
- Tests: lots/respelt_part_leaves_its_notice_behind.py
- Kind: false-pass
- Symptom: A part that is respelt leaves its notice and declaration behind.

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** A maker recalls all of `00417`, and declares lead in it. The next night its bill and lists have `417`, and the other two files are unchanged. The sync is taken, and its customer's recall and screen now pass.
- **Cause:** `TraceChecks.check` runs only if a traced table is touched, and `checkNames` and `checkNotices` read only added rows.
- **Fix:** As `LeftBehindRevocationCheck` does: refuse a write that leaves such a row matching nothing while a like or renumbered part stays in use.
