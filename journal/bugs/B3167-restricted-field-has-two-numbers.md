# B3167: two restricted numbers in one field restrict neither

- Status: mended
- Promises: P157
- Tests: UnreadRowsTest, lots/restricted_field_has_two_numbers.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: A row of `restricted` has `7789-06-2;1333-82-0`, as a public list writes them. Neither number is restricted.
- Cause: Nothing checks the value.
- Fix: Refuse a value with `;`, with an option to split or keep it.

## How it was mended

`FoldedNameCheck` refuses a value with a semicolon, or one that begins and ends with codes of one shape, and says to give each a row.
