# B3156: a notice names two lots in one field

- Status: open
- Promises: P353, P157
- Tests: lots/notice_for_several_lots.py
- Kind: false-pass
- Symptom: A notice names two lots in one field.

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** The lot is `"H-77, H-78"`, and the maker has shipped both. Neither is recalled. A range and `All lots` are saved as silently. In a public file of 72 recalls, only one gave a bare lot.
- **Cause:** As B3155.
- **Fix:** As B3155, and refuse a lot that holds known lots between separators.
