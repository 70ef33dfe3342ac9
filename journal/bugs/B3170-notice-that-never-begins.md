# B3170: a notice whose day never comes

- Status: mended
- Promises: P353
- Tests: UnreadRowsTest, lots/notice_that_never_begins.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** The day is `9999-12-31`. Such a revocation is refused for its implausible day.
- **Cause:** `checkNotices` does not read the day.
- **Fix:** Use the test of `RevocationCheck`, and warn of any day that is still to come.

## How it was mended

`NoticeDayCheck` refuses a day that is over five years off, as for a revocation, and warns of any that is still to come.
