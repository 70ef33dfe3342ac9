# B3518: a list of values can be taken for one name, and a name for a list

- Status: open
- Promises: P246, P248
- Tests: none
- Kind: false-pass
- Symptom: A restricted value such as `DE, USA, CN` is stored as one, matches nothing, and the screen passes. One name such as `XYZ, LLC` or `Sn63/Pb37` is refused as several.
- Workaround: Give each value a row. Load such a name with `--skip-check names`.

## How it showed

An independent reading of the fix of [B3541](B3541-company-name-is-taken-for-a-list.md) found the first half, which 0.4.0 shares. That bug's case had `XYZ, LLC`, which was taken out of it, so the second half has no case either.

## Cause

`LotNames.beginsAndEndsAlike` goes by the shapes of the first, second and last words.

## A possible fix

Stop guessing: refuse every value with a comma that is followed by a space, unless the table already has it, and name both readings.
