# B34: importing one product changes what is in another

- Status: mended
- Promises: P99
- Tests: ExactCommandsIT, AmbiguousBillTest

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

Up to three more lookups for each hundred parts. Changing a component that other products share needs `--force`.

## Attempts to break it

A reviewer who did not write the fix changed another product in three more ways. All are mended, each with a test in `ExactCommandsIT` that failed before.

- A document gave another bill to the same maker's component, perhaps a later revision, and an expired part left a product that shared it. `OtherProducts` now follows the stored
  lines upwards, and the import needs `--force` if they lead out of the documents' products (`anImportChangesASharedBillOnlyWhenToldTo`).
- Buying from a non-member a number that the peer also makes turned the peer's own part into a finding everywhere. The same check covers it
  (`buyingANumberThatWeMakeDoesNotQuietlyFailOurOtherProducts`).
- The bill of a non-member's part stayed when nothing bought it any more, and the next part with that number took it over. Such a bill is now removed, and a non-member's part
  can't take over a bill that no line buys (`aPartThatIsOnlyNamedDoesNotGetABillThatWasLeftBehind`).

A stored bill that no line buys is still taken for the peer's own, as it must be for one that was loaded. The checks apply under the standard rules, which say what a line means.
They cost one lookup for each level above a changed bill.

A second reviewer broke it once more. A document gave contents to a part that was raw in another product, and the import changed that product without `--force`. Such a part now counts as changed.
`ExactCommandsIT.anImportGivesContentsToAnotherProductsRawPartOnlyWhenToldTo` failed first.

A third reviewer tried nine such imports on real nodes. That repair held, also two levels down and for a non-member's part. But a part that had neither a bill nor a row in `raw` could still get either from another product's document,
and so turn from a finding into a pass. Stating that a non-member's part is empty also took it out of `raw`. A first bill, and any change to `raw`, now count as changes
(`ExactCommandsIT.anImportSaysWhatIsInAnotherProductsUnexplainedPartOnlyWhenToldTo`). This costs one more lookup for each hundred new assemblies.
