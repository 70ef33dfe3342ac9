# B167: `verify` calls an honest record of 534a749 different

Status: open

## How it showed
A tester of the operator's tools found it. A record of `quantities` was made at 534a749, for a product with a part that has no bill and is not raw. After the upgrade, `verify` exits with 5, as for a forged record.

## Cause
The record has a total that the form no longer gives, since it may be too low. A record names its form, but not the release that worked it out.

## Fix
None. To pass such a record, `verify` would have to vouch for that total. To tell it from a forged one, records need a new format that names the form's revision, in the console too, and there was no time for that.
`verify` now names this possible cause whenever the rows of a form differ, and the changelog warns of it.

## Test
`AuditRecordTest.aRecordOfAnEarlierFormIsNotTakenForAFalseOne` is expected to fail.

## Cost
None so far.
