# B2064: a part that is waived for one of its suppliers reads as waived

- Status: mended
- Promises: P142
- Tests: WaiverScopeTest, ConsolePortfolioIT, FindingTest

## How it showed

TAPE came from the non-members Alpha and Beta, and only Alpha's was waived. The finding's note was only the waiver's. An assembly that bought only from Alpha showed "1 finding inside".

## Cause

`upstream` has one row for the part, with the notes of all its suppliers, and the tree knew nothing of suppliers.

## Fix

The note begins `still open for Beta`. `verify` and `diff` leave those words out for a record that lacks them.
For such a part the tree also asks `upstream.findings`, which has a row for each supplier, and counts the finding only above the lines for which it is open.
