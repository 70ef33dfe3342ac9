# B3170: a notice whose day never comes

- Status: open
- Promises: P353
- Tests: lots/notice_that_never_begins.py
- Kind: false-pass
- Symptom: A notice whose day never comes.

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** The day is `9999-12-31`. Such a revocation is refused for its implausible day.
- **Cause:** `checkNotices` does not read the day.
- **Fix:** Use the test of `RevocationCheck`, and warn of any day that is still to come.
