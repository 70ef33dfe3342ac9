# B3518: a list of values is taken for one name, and the screen passes

- Status: mended
- Promises: P246, P248
- Tests: ListedValuesTest, forms/list_in_one_value_passes_a_screen.py

## How it showed

An independent reading of the fix of [B3541](B3541-company-name-is-taken-for-a-list.md) found the first half, which 0.4.0 shares. That bug's case had `XYZ, LLC`, which was taken out of it, so the second half has no case either.

## Cause

`LotNames.beginsAndEndsAlike` goes by the shapes of the first, second and last words.

## Fix

The screen no longer depends on that guess. `Restrictions` reads a value with a separator both whole and by its items, in a list and in a declaration, so it also finds what a supplier stored under 0.4.0 or with `--skip-check`. The row's note names the listed value.

| option | why not |
|---|---|
| Refuse each value with a comma and a space | That is B3541 again: lists of firms and substances are full of them |
| More shapes | It only moves the line, and does nothing for stored values |
| Compare items with items too | Every two firms that end in `Ltd` would match |

It costs a finding where a name's piece is itself a value, as with `Congo` and `Congo, Democratic Republic of the`. No query changes. `ListedValuesTest` draws lists for either side, and failed without the fix.
Two lists still match only as wholes, so the check of shapes stays, and still refuses `XYZ, LLC`. That is [B3842](B3842-two-lists-of-values-do-not-match.md).
