# B34: importing one product changes what is in another

Status: mended

## How it showed

Importing RACK, with Beta's `PSU`, replaced the contents of Alpha's `PSU` in PUMP, whose expired seal then left its audit.

## Cause

The standard rules keep a non-member's bill under the part's number alone, and `import` never asked whose bill it was replacing.

## Fix

`SharedNumbers` reads the stored lines that buy each number, at the version on which the write depends. It refuses to change the contents of another
non-member's part in a product that the documents do not describe, and to let a part that is only named take over such a bill. This holds for a new
part of the peer's own too. Bills that lie inside a member's part are no longer saved.

## Test

`ExactCommandsIT.anImportNeverChangesWhatIsInAnotherProduct` and `AmbiguousBillTest.nothingInsideAMembersPartReplacesABillOfOurs` failed without the
fix. The case passes.

## Cost

Up to three more lookups for each hundred parts. A document that gives the contents of the same maker's part still replaces that bill for every
product that has the part, as documented.
