# B3963: a whole file is refused as cut if its last row is left out and its part gains a use

- Status: open
- Promises: P210
- Tests: files/last_row_that_is_left_out_is_not_recognised.py
- Kind: operations
- Symptom: If the last line of an indented bill ends on the night that its part is added to an earlier assembly, `sync` says that the file lacks that line. So it does if the row is now left out and has moved up the file.
- Workaround: Run it once with `--allow-removals`, or have the export write a manifest.

## How it showed

An independent test moved PIN from DOOR to GATE in an indented bill, by a last day on the old row and a new row. The file was whole and ended with the same row. `sync` said that it left that line out, and then that the file lacked it.
A flat file whose last row became `Obsolete`, and was sorted to the top, was refused too. docs/loading.md says that a last row that is still there, and that the mapping now leaves out, needs no flag.
Both showed at 19141604a. They are regressions: 7c108c5d takes both.

## Cause

An indented bill has no column for the assembly, so `RowMarks` numbers a row among all uses of its part in the file. One more use before it changes its mark. And a mark is looked for only among the rows after the last line.

## A possible fix

Put the assembly that the row is inside in its hash. For a row that has moved, narrow the manual's sentence to one that is still at the end. That has not been tried.
