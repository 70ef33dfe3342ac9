# B35: `import` takes a bill that calls itself incomplete

- Status: mended
- Promises: P99
- Tests: AmbiguousBillTest

## How it showed

If the composition named the product by a BOM-Link, or named nothing, the partial bill replaced the whole one and the audit had no findings.

## Cause

References that were not found were dropped, and an empty list doubted nothing.

## Fix

BOM-Links to the document itself are resolved. A doubt with no subject, or with one that can't be found, counts against every bill in the document and
makes nothing raw. A doubted bill of a non-member's part is refused too. Doubts about services and vulnerabilities do not count.

## Test

`AmbiguousBillTest.aDoubtCountsHoweverItNamesTheProduct` failed for each of its documents without the fix. The case passes.

## Cost

More documents need `--force`.

## Attempts to break it

A reviewer who did not write the fix reran the case, which passes. The one other partial bill that was tried, a VEX, got through: see B36.
