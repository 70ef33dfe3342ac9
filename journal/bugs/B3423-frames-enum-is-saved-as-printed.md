# B3423: Python saves a DataFrame's enum as "Country.RU", and the screen passes

- Status: mended
- Promises: P405, P213
- Tests: clients/frames_enum_is_saved_as_printed.py

## How it showed

An independent test of the clients found it at 55954b78. It needs plain use: such members are what Pydantic's models and SQLAlchemy's enum columns give.

`restricted` is loaded from a frame with `Country.RU`, and there is no warning. ORE is declared as `RU`. `screen("origin").passed` is true. It showed in 2 of 2 runs, and the control with a plain text passes.
The same member as a query's parameter is sent as `RU`, so the client disagrees with itself. Pandas 2.2 keeps such members in any column. Pandas 3 does in a column of objects, and always for a plain `Enum`.

## Cause

`cell` in `_upload.py` ends with `quoted(str(value))`. An enum's `__str__` gives its class and name, also where it is a `str`. B1126 mended this line only for bytes and collections.

## Fix

A frame's `Enum` is written as its value, and a `str` by its own characters, also as a column's name. `test_loading.py` holds it too.
