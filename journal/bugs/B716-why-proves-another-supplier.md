# B716: `why` proves a finding with another supplier's line

- Status: open
- Promises: P106
- Tests: audits/why_proves_another_supplier.py
- Kind: answer
- Symptom: `why` proves a finding with another supplier's line.

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

TAPE comes from Stickwell for DOOR, and from Tapeco for HATCH. The proof of the finding "bought from non-member Tapeco, in HATCH" goes down from DOOR, by Stickwell's line, to Stickwell's status. Shown in 2 of 2 runs; the control passes.

## Cause

`Grounds.of` names just the part and maker. Add the supplier's line, and an affected product.
