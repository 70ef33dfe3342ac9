# B3168: capitals of other languages do not match

- Status: open
- Promises: P248
- Tests: lots/capitals_of_other_languages.py
- Kind: false-pass
- Symptom: Capitals of other languages do not match.

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** `TÜRKİYE` does not match `Türkiye`, nor `WEISSRUSSLAND` `Weißrussland`. The standard list of currencies writes the first so.
- **Cause:** `upper` maps one letter to one.
- **Fix:** Give keys a folding of their own, in which `ß` is `SS` and the four forms of I are one.
