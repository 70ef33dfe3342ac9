# B3887: a whole file that still ends with the same line is refused as cut

- Status: mended
- Promises: P210
- Tests: CutFilesTest, files/whole_file_is_taken_for_a_cut_one.py

## How it showed

If the last line of your bills reaches its `valid_to` on a night on which any other line is replaced, `sync` refuses the file, and says that it lacks that line. So it does if an indented bill's last sub-assembly is swapped for one that is used elsewhere.
An independent test found it at 0238e701. It is a regression from the fix of B3512: 7c108c5d takes both. The message first says that it leaves the line out since its day has passed, and then that the file lacks it. The indented file has a new line just in the lost one's place.
The same fix refuses a sorted export whose last part is replaced by one that sorts earlier. The manual says so, but section 7 of the interface asks for the flag only for a file that is just the start of the last.

## Cause

`LostTailCheck.mayBeCut` infers from counts whether the mapping left the line out, and a replaced line spoils that. It asks only whether the very last row is new, and not the rows that this is inside.

## Fix

As for B3886, [marks take the place of counts](../lost-tails.md). A file is also taken if it ends inside a new line. Two new tests of `CutFilesTest` failed without the fix.
The sorted export is still refused. Its bytes are those of [B3512](B3512-cut-file-with-a-new-line-passes.md)'s cut file, and a needless flag costs less than a false pass.
