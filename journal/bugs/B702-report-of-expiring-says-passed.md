# B702: the report of `expiring` says "no findings" and "Passed"

- Status: mended
- Promises: P183, P143
- Tests: OneVerdictTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

A certificate ends in 5 days. The command says "FINDINGS: 1 row". `report` and `verify --offline` say "Complete, with no findings", though "not an audit", and the page lists the part under "Passed (1)". Shown in 3 of 3 runs; the control passes.

## Cause

Conclusion.java:19 and ReportPage.java:110 read only `Result`, while cli/query/Form.java:76 flags every row. Conversely, a `where-used` with "0 rows affected" is reported as "1 finding".

## Fix

The verdict counts `findings` and `expiring` apart, and every client shows both. Reports have a second layout, which lists such parts as expiring. Those in the first still verify.

Shown by `OneVerdictTest.aPartThatExpiresIsNeitherAFindingNorAPass`.
