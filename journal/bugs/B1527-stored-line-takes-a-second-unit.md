# B1527: under `repeated = one`, a stored line swallows one in another unit

- Status: mended
- Promises: P75, P167, P169
- Tests: audits/stored_line_takes_a_second_unit.py

## How it showed

An independent test of the feeds found it at 8402eae0. DOOR has 1 kg of GLUE. The next night it has 1 EA too. `sync` exits with 0 and no warning, and the total is 1. On a first night the file is refused. B920 says that it is refused on a later one too.

## Cause

Since the mend of B920, the reader no longer compares units. `UnitCheck.stated` sees a count of pieces beside a unit only in a line that is new, and `RepeatedLines` excuses every repeat under `one`.

## Fix

`RepeatedLines` takes two lines for one only if their units agree. It reads the upload alone, so what is stored makes no difference.
