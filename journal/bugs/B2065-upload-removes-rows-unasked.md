# B2065: the console's Upload removes rows unasked

- Status: mended
- Promises: P215
- Tests: ConsoleUploadIT

## How it showed

A file with one new waiver removed all the others. The dry run listed them, but Save asked nothing.

## Fix

If the dry run removes any row, Save needs a tick. A sync is saved only on top of the dry run's version, so it can't remove a row that was added in between.

Sync stays the default. With Load, a certificate that has left the file would stay, and its part would go on passing.
