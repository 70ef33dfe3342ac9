# B3842: two lists of values do not match, and a short name is refused as a list

- Status: open
- Promises: P246, P248
- Tests: ListedValuesTest
- Kind: false-pass
- Symptom: If both a restricted and a declared value are lists in one field, such as `DE, USA, CN` and `Iran, CN`, they match only as wholes, and the screen passes. One name such as `XYZ, LLC` or `Sn63/Pb37` is refused as several.
- Workaround: Give each value on your own lists a row. Load such a name with `--skip-check names`.

## How it showed

It is what the fix of [B3518](B3518-lists-and-names-are-told-apart-by-shape.md) leaves, whose file has the options.

## Why it stays

`DE, CN` and `RU, CN` have the shape of `ABC, LLC` and `XYZ, LLC`. Matching items with items fails every such firm, and no waiver closes a screen's finding. Dropping the check of shapes would take `XYZ, LLC`, but also let in the lists that it now keeps out.
