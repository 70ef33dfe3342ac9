# B1327: a column of revisions or countries is taken for one of flags

- Status: mended
- Promises: P154, P155
- Tests: DoubtfulLinesTest

## How it showed

An independent test of the clients found it at cc548139. Release 0.2.0 loads a `Revision` of A, N, Y and C, or of A, 1, 0 and C, and a `Country` of DE, NO, SI and FR. Each is refused, since its first value "may change what this line means".

## Cause

The mend of B1123 refuses a yes beside a no, whatever else the column holds.

## Fix

Marks of one or two characters are no flags beside two other codes as short. A column of remarks with one `OK` in it is still refused.
