# B3585: a cut file of bills is taken if the last file changed nothing

- Status: mended
- Promises: P158, P210
- Tests: CutFilesTest, lots/cut_after_a_reordered_file_passes.py

## How it showed

An independent test of the fixes found it at bfc84282, in every run.

- **Steps:** the files are SKIN, PIN, BOLT; then SKIN, BOLT, PIN; then SKIN, BOLT.
- **Control:** the second also has a new quantity, and the third is refused.
- **Also seen, once:** a sync under 0.4.0 adds a last line, and back on 0.5.0 a file without it is taken.
- **Broken:** the interface, section 7: "A `bom` file that is just the start of the last one" takes `--allow-removals`. journal/lost-tails.md says when ends are saved, but "What is left" does not have this.

## Cause

`LostTailCheck` saves a file's end only with a write that changes something else, so it compares with an older file.

## How it was mended

A file's end is saved whenever it differs from the stored one. Every write raises the version anyway, and the reply counts only the client's own relations, so neither changes. A reordered file now rewrites its end in `imported`. The same file again still writes no row.

The sync under 0.4.0 is not mended: that release keeps no ends, so the node compares with the last file that a later release took.
