# B1592: certificates count though all are marked as blocked

- Status: mended
- Promises: P155, P157
- Tests: DoubtfulLinesTest

## How it showed

It was suspected from the code, and reproduced at 8402eae0. A file of certificates loads with `X` on every row under `Blocked`, `SPERR` or `Not valid`, and with `Nein` under `Freigabe`.

## Cause

`UnreadColumns` took flags under an unknown name to matter only if they differ.

## Fix

Beside a certificate or a waiver, a column of flags is refused unless its name or the mapping says which value is the good one. The mapping must then `ignore` a harmless one, as it already had to once two rows differed.
A column of only 1 or only 0 may be a plant or a count, so there the name still decides.
