# B3165: a dash, or `#N/A`, counts as a declaration

- Status: mended
- Promises: P246, P160
- Tests: UnreadRowsTest, lots/a_dash_is_a_declaration.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** PIN's only declaration has the value `-` or `#N/A`. The screen passes, though `values` shows it. Both are refused as a part's number.
- **Cause and fix:** As B3164. Published lists have `-` for a group with no number, so `restricted` should go on taking that, or say how to skip it.

## How it was mended

`FoldedNameCheck` puts topics and values through the check of names. A dash in `restricted` gets only a warning, since published lists have it for a group.
