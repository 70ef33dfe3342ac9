# B804: the console's counts differ from the report's

- Status: mended
- Promises: P102, P215
- Tests: OneVerdictTest, clients/console_and_report_count_differently.py

## How it showed

An independent test of the clients found it at a82eeb51. It needs plain use.

For `expiring`, the banner flags 2 rows, and the report has 1 finding; in the demo, 14 against 12. For `where-used`, it has 1 affected, and the report 2 findings; in the demo, 60 against 61. Shown in 3 of 3 runs; the control passes.

## Cause

console/answer/view.js:123 prefers its own count to the verdict's, and flag.js:15 flags every row of `expiring`. view.js:106 leaves out the part itself, which Conclusion.java counts. portfolio/view.js:119 counts continuation rows as findings, unlike its own table (see B616). Show the verdict's count everywhere, and name other counts apart.

## Fix

The console shows the verdict's `findings`, `accepted` and `expiring`. A recall's count has the part itself everywhere, and says so.

Shown by `OneVerdictTest.aRecallsReportHasItsCountAndSaysWhomItCovers`.
