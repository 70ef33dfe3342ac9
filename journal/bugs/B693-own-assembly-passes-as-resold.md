# B693: an uncertified assembly is accepted as "resold"

- Status: mended
- Promises: P72, P142
- Tests: AcceptedFindingsTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

Rivet Co builds LATCH from Stickwell's LATCH and two springs, the pattern that loading.md gives for a kept number. Its certificate has expired. Acme's door passes, on Stickwell's site certificate alone. Shown in 3 of 3 runs; the control passes.

## Cause

Bills.java:238 sets `isResold` if any line names the part itself, and line 245 then drops the maker's own work. It must be the bill's only part.

## Fix

A part is resold only if its bill has nothing but that part. Any other is also made, and that supply is the finding `its maker buys this number from a non-member`, whatever its certificate.

Shown by `AcceptedFindingsTest.aPartIsResoldOnlyIfItsBillHasNothingElse`.
