# B3164: an unseen character hides a declared value

- Status: open
- Promises: P160, P246
- Tests: lots/unseen_character_hides_a_value.py
- Kind: false-pass
- Symptom: An unseen character hides a declared value.

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** The value is `lead` with a zero-width space. The screen passes, and prints `lead` among the values. A lot with that character is refused.
- **Cause:** `TraceChecks.checkNames` leaves out `declaration` and `restricted`, though `CASELESS` lists their columns.
- **Fix:** Check them too.
