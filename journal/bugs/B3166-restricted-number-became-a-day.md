# B3166: a restricted CAS number that a spreadsheet made a day

- Status: mended
- Promises: P160
- Tests: UnreadRowsTest, lots/restricted_number_became_a_day.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** acme's list has `02-Jun-89` or `6/2/7789` for `7789-06-2`. No verdict shows the list's values, so nobody sees it. Three public lists had 6, 46 and 4 rows with numbers of that shape.
- **Cause and fix:** As B3164, and refuse a value that reads as a day with slashes.

## How it was mended

`FoldedNameCheck` puts topics and values through the check of names, and also refuses a value that has the shape of a day.
