# B3585: a cut file of bills is taken if the last file changed nothing

- Status: open
- Promises: P158, P210
- Tests: lots/cut_after_a_reordered_file_passes.py
- Kind: false-pass
- Symptom: A night's bill has the same lines in another order. The next night's is just the start of it, and is taken with no `--allow-removals`, so a recalled part goes and `recalls` passes.
- Workaround: A manifest or a closing line.

## How it showed

An independent test of the fixes found it at bfc84282, in every run.

- **Steps:** the files are SKIN, PIN, BOLT; then SKIN, BOLT, PIN; then SKIN, BOLT.
- **Control:** the second also has a new quantity, and the third is refused.
- **Also seen, once:** a sync under 0.4.0 adds a last line, and back on 0.5.0 a file without it is taken.
- **Broken:** the interface, section 7: "A `bom` file that is just the start of the last one" takes `--allow-removals`. journal/lost-tails.md says when ends are saved, but "What is left" does not have this.

## Cause

`LostTailCheck` saves a file's end only with a write that changes something else, so it compares with an older file.

## A possible fix

Save an end that differs from the stored one, even if no fact changes. Or state the limit in the interface and the manual.
