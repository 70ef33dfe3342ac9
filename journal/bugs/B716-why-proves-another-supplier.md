# B716: `why` proves a finding with another supplier's line

- Status: mended
- Promises: P106
- Tests: OneVerdictTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

TAPE comes from Stickwell for DOOR, and from Tapeco for HATCH. The proof of the finding "bought from non-member Tapeco, in HATCH" goes down from DOOR, by Stickwell's line, to Stickwell's status. Shown in 2 of 2 runs; the control passes.

## Cause

`Grounds.of` names just the part and maker. Add the supplier's line, and an affected product.

## Fix

If a part has several suppliers, `Grounds` proves a line that names the row's, the way down to that line, and only the evidence that is about that supplier.

Shown by `OneVerdictTest.aProofGoesThroughTheLineOfTheSupplierThatItsRowNames`.
