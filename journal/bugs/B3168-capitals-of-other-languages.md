# B3168: capitals of other languages do not match

- Status: mended
- Promises: P248
- Tests: WorldTracesTest, lots/capitals_of_other_languages.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** `TÜRKİYE` does not match `Türkiye`, nor `WEISSRUSSLAND` `Weißrussland`. The standard list of currencies writes the first so.
- **Cause:** `upper` maps one letter to one.
- **Fix:** Give keys a folding of their own, in which `ß` is `SS` and the four forms of I are one.

## How it was mended

Lots, topics and values are now compared by `Folding.keyOf`, at the maker and at the origin. See [the design](../what-a-recall-reads.md), which also has the cost.
