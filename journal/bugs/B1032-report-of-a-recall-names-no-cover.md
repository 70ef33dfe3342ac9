# B1032: the record and report of `where-used` do not say whose products they cover

- Status: mended
- Promises: P146
- Tests: OneVerdictTest

## How it showed

An independent test of the records found it at a82eeb51. It needs plain use.

Acme asks where Rivet Co's PIN is used. The command says that this covers only acme's products. The signed report says no such thing. It lists rivet-co among its members, and lacks rivet-co's HINGE, which has the part. Shown in 3 of 3 runs; the control passes.

## Cause

`AuditRecord.of` and `RecordHead` leave out the verdict's `covers`. By the code, so does Python's `read_answer`. Sign and show it, or at least say on the page that only the peer and its sharers are covered.

## Fix

The part's own row has a column `Covers`, so the members are signed with the rows. The report and `verify --offline` name them.

Shown by `OneVerdictTest.aRecallsReportHasItsCountAndSaysWhomItCovers`.
