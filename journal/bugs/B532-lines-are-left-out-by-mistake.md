# B532: a load left lines out by mistake, so a bad product could pass

- Status: mended
- Promises: P99
- Tests: LeftOutLinesTest

## How it showed

Files were tried as a new user would save them. Each of these lost a bill's line or a revocation, and the load succeeded:

- `valid_to` was 1900-01-01, which some ERPs write for "no end".
- `only` listed `Released`, and a line said `RELEASED`; or the value had an accent, and the file was not UTF-8.
- A row with a blank comment had been sorted above the header, and passed for a title.
- Outline number 1.1 stood under 2, a bought part, and was left out with that part's contents.

## Fix

Each is refused with its line and cause. `Spelling.skeleton` was too coarse for `only` and `skip`, since it takes the codes `I` and `L` for one.

A line above the header that has no day or number still passes for a title, unless it fills every one of three or more columns.
