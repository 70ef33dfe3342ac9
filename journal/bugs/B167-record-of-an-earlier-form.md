# B167: `verify` calls an honest record of 534a749 different

- Status: mended
- Promises: P20
- Tests: AuditRecordTest

## How it showed
A tester of the operator's tools found it. A record of `quantities` was made at 534a749, for a product with a part that has no bill and is not raw. After the upgrade, `verify` exits with 5, as for a forged record.

## Cause
The record has a total that the form no longer gives, since it may be too low. A record names its form, but not the release that worked it out.

## Fix
We know none. To pass such a record, `verify` would have to vouch for that total. Nor can it tell the record from a forged one: a record has no signature, so whoever turns "no total" into a total today can write the very bytes that 534a749 wrote.
A new format that names the form's revision would not help, since a forger would write the old one. Any milder verdict on the honest record would so be given to that forgery too. We keep the 5, which says truly that the peers don't give the record's rows.
`verify` now names this possible cause whenever the rows of a form differ, and the changelog warns of it.

## Test
`AuditRecordTest.aRecordOfAnEarlierFormIsNotTakenForAFalseOne` is expected to fail.

## Cost
None so far.

## Closed

534a749 was never released, so its records are not supported. The hint in `verify` and the test that was expected to fail are deleted. Exit code 5 says truly that the peers do not give the record's rows, and the changelog says to make such a record again.
