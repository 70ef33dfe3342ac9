# B3541: a company's name is taken for a list, and the advice makes a screen pass

- Status: mended
- Promises: P246, P248
- Tests: UnreadRowsTest, forms/company_name_is_taken_for_a_list.py

## How it showed

An independent test of the fixes found it at 3115d42b. **It is a regression:** the case passes on 0.4.0.

- **Steps:** Add `ABC Technology Co., Ltd` to `restricted`. It is refused: "looks like several, and would match none of them; give each a row of its own". The whole write is refused, so the list's other new names are not stored either.
  With the two rows that it asks for, `screen` is complete with no finding, though the maker declares that very name, as 0.4.0 let it. The message does name `skip_check` too.
- **Also refused:** `BYD Co., Ltd`, `XYZ, LLC`, `Wuxi Metals, Corp`, `Lead, isooctanoate lead salt`, `PA66 GF30` and `Sn63/Pb37`. The product codes `26.11.30` and `85.17.12` are refused as days that a spreadsheet has made, though there is no month 17.
  Single lots such as `W03 D05` and `L01/S02` get the same advice to split them.

## Cause

`LotNames.beginsAndEndsAlike` takes a value for a list if it has `, ` anywhere, and its first and last words have the same number of letters, from two to four. It does not look at the words between. Values, unlike lots, can't become a habit.

## Fix

Plain words are a list only if the second has the shape of the first, as the last must. A day needs two numbers under 40.
`XYZ, LLC` still can't be told from `USA, CHN`, nor `PA66 GF30` from two lots. They are refused, and the message now gives both readings, and says to keep one name whole. So the case has `BYD Co., Ltd` in the place of `XYZ, LLC`, and [B3518](B3518-lists-and-names-are-told-apart-by-shape.md) has what is left.
