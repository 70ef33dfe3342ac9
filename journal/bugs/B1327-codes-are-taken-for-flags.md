# B1327: a column of revisions or countries is taken for one of flags

- Status: mended
- Promises: P154, P155
- Tests: ColumnContractTest

## How it showed

An independent test of the clients found it at cc548139. Release 0.2.0 loads a `Revision` of A, N, Y and C, or of A, 1, 0 and C, and a `Country` of DE, NO, SI and FR. Each is refused, since its first value "may change what this line means".

## Cause

The mend of B1123 refuses a yes beside a no, whatever else the column holds.

## A fix that was undone

Marks of one or two characters were taken for codes beside two other codes as short. That let a certificate marked `N` count ([B1486](B1486-flag-beside-two-other-codes.md)), which is worse than a refusal.

## Fix

Marks are codes only under a name that says so: a country, a plant, a revision or a version. A name that this list lacks costs a refusal, and never a pass.
