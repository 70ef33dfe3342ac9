# B3206: a file that is just the start of last night's is taken for a removal

- Status: mended
- Promises: P158, P210
- Tests: CutFilesTest, files/file_loses_just_its_last_line.py

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: `bom.csv` loses its last line, which is the failing one. There is no manifest. `sync` exits with 0, and DOOR passes.
- Cause: the node keeps nothing of a file's order. Fix: keep each file's last row. If a sync removes just that row and those before it, and the file ends there, need `--allow-removals`. A true deletion is seldom exactly the tail, and a cut always is.

## How it was mended

The node keeps the last line of each file of bills, and `LostTailCheck` needs `--allow-removals` for a file that has lost it, and has no new line. See [the design](../lost-tails.md).
