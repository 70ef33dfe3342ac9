# B1122: a row above the header is still taken for a title

- Status: mended
- Promises: P153, P156, P157
- Tests: DoubtfulLinesTest

## How it showed

An independent test of the feeds found it at 76f00299. `sync` exits with 0, and reports as a title: `DOOR ASSY` above `id`, `WING ASSY` and `FLAP ASSY`; the first row of a sorted file whose lines end in CR CR LF; and a sorted revocation or line of a bill with one bad or blank field. With the first, `audit --all` passes though the door has a finding.

## Cause

`Title` took any key with a space for unlike the rows, and any empty line for one that sets a title off. `RowReader` took every line that it could not read for a title.

## Fix

A title must be unlike every row. An empty line sets nothing off in a file that has one after each line. A line with a bad day or number is refused if it has all of a row's texts, and shares a value with a row. See [the decision](../accounting-for-lines.md) for what can't be told apart.
