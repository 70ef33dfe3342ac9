# B3541: a company's name is taken for a list, and the advice makes a screen pass

- Status: open
- Promises: P246, P248
- Tests: forms/company_name_is_taken_for_a_list.py
- Kind: false-pass
- Symptom: A list of restricted values is refused for one name such as `ABC Technology Co., Ltd`, and told to give each piece a row. If that is done, a part from that company passes.
- Workaround: Load the list with `--skip-check names`, each time that it gains such a name.

## How it showed

An independent test of the fixes found it at 3115d42b. **It is a regression:** the case passes on 0.4.0.

- **Steps:** Add `ABC Technology Co., Ltd` to `restricted`. It is refused: "looks like several, and would match none of them; give each a row of its own". The whole write is refused, so the list's other new names are not stored either.
  With the two rows that it asks for, `screen` is complete with no finding, though the maker declares that very name, as 0.4.0 let it. The message does name `skip_check` too.
- **Also refused:** `BYD Co., Ltd`, `XYZ, LLC`, `Wuxi Metals, Corp`, `Lead, isooctanoate lead salt`, `PA66 GF30` and `Sn63/Pb37`. The product codes `26.11.30` and `85.17.12` are refused as days that a spreadsheet has made, though there is no month 17.
  Single lots such as `W03 D05` and `L01/S02` get the same advice to split them.

## Cause

`LotNames.beginsAndEndsAlike` takes a value for a list if it has `, ` anywhere, and its first and last words have the same number of letters, from two to four. It does not look at the words between. Values, unlike lots, can't become a habit.

## A possible fix

Ask that every piece between the commas be one code of that shape, and only warn in `restricted`, where a row too many hides nothing. Advise adding rows beside the whole text, and not in its place.
