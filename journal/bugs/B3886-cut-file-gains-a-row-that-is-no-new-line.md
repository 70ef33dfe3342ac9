# B3886: a cut file is taken if it has gained a row that is no new line, or is one of several with a day in their names

- Status: mended
- Promises: P210, P158
- Tests: CutFilesTest, files/cut_file_gains_a_row_that_is_no_new_line.py, files/cut_file_with_a_day_in_its_name.py

## How it showed

With no manifest, a cut file of bills is taken if it has also gained as many rows as it lost that are no new lines: an ended row, one that the mapping skips, or a repeated sub-assembly in an indented bill. So is one of several files with changing names, if it begins with another line. The product can then pass.
An independent test found it at 0238e701. It shows at 7c108c5d too. It is what the fix of B3512 leaves, and B3841 does not list it. Each of these files lacks the last one's final line and ends with an old line, so docs/loading.md says that it is refused. All four kinds were taken, and the product with the expired pin passed.

## Cause

`LostTailCheck.mayBeCut` takes `growth >= newLines` to mean that the file still has all the last one's rows. But `FileEnd.count` has every row, and `newLines` only the added lines of `bom`. With several heirs, `refuseIfLost` passes over each file whose first row is another.

## Fix

No count is compared any more. The node keeps a mark of the file's very last row, and a file that lacks the last line is whole only if it has that row among those left out at its end: see [the design](../lost-tails.md).
A file that is gone is followed by one that begins or ends alike, or else by any that follows no other. Both cases showed the bug before the fix.
