# B3208: `31-DEC-00`, for the year 3000, drops a line

- Status: mended
- Promises: P157
- Tests: FollowedAdviceTest, files/short_year_of_a_far_end_drops_a_line.py

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: with `dates = "dd-MMM-yy"`, the failing line's last day is `31-DEC-00`. It "has passed", and DOOR passes.
- Cause: `ValidDays.isPlaceholder` knows 4712, and year ends before 2000. Fix: refuse any last day with two digits that is a 31 December or 1 January of the year `00`.

## How it was mended

`ValidDays` takes any last day in the year `00` for one that may mean no end, and refuses it until the mapping lists it.
