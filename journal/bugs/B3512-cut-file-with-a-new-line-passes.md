# B3512: a file of bills that is cut short on a night when it also gains a line is taken

- Status: mended
- Promises: P210, P158
- Tests: CutFilesTest, files/cut_file_gains_a_line.py

## How it showed

It is what the fix of [B610](B610-export-cut-short.md) leaves. It has no case of its own.

## Cause

`LostTailCheck` took any new line, or another first one, as a sign that the file was whole. Neither says anything of its end, and a busy member has new lines on most nights.

## Fix

A file that has lost the last one's last line is refused wherever its new lines are, unless it ends with one, or that part is still in a sub-assembly. [The design](../lost-tails.md) has the reasons and the cost. What is left is [B3841](B3841-file-cut-after-a-new-line-passes.md).

`CutFilesTest` adds lines at random places, and cuts after each old one. It failed without the fix. Two of its "ordinary changes" were such cuts, and now need the flag.
