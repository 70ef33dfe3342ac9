# B612: a bill's dates are not stored, so `expiring` misses a line that starts tomorrow

- Status: mended
- Promises: P74, P147, P166
- Tests: AcceptedFindingsTest, MappingFileTest

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

A line with an uncertified part is valid from tomorrow. `expiring DOOR 30`, and an audit with tomorrow as `today`, are complete with no finding. So is the real audit after one missed sync. Shown in 3 of 3 runs; the control passes. Admitted: loading.

## Cause

Validity.java filters at load time.

## Fix

A load stores the lines that start later in `coming_line`. While `bom` lacks one, `evidence` has a row with its day. From that day the assembly is a finding and there are no totals, and `expiring` tells of it before. An origin of 0.2.0 then sees conflicting evidence, so it passes nothing either. The member needs the new standard rules. A line that only ends, or changes its quantity, is not noted.

Shown by `AcceptedFindingsTest.aBillIsAFindingFromTheDayOfALineThatItLacks` and `MappingFileTest.aLineForALaterDayIsNotedUntilAFileGivesIt`.
