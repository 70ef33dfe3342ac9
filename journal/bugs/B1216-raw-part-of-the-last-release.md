# B1216: a part that 0.2.0 imported as raw stays raw

- Status: mended
- Promises: P174
- Tests: writes/raw_part_of_the_last_release.py, SourcesTest

## How it showed

An independent test of imports found it at f859535e. It needs plain use.

On a folder that a82eeb51 made, the rules were upgraded and the same document imported again. A revision then only named GEARBOX, and DOOR passed. The case writes the rows that such an import leaves, and then imports only the revision.

## Cause

a82eeb51 recorded no source for a row of `raw`, so it counts as the files', and importing the document again does not change that. It can't be told from a row that files gave as well.

## A first, partial fix

An import marks its product as one whose statements are recorded. If an unmarked product's document calls a part empty that it had before, and that is raw, the row's source is marked as unknown.
When no document calls that part empty any more, the import is refused: the member loads the row again, or `--force` removes it. Files that give the row clear the mark (`SourcesTest`).

## Why the node can only ask

Two histories under 0.2.0 leave the same rows. In one, the document called GEARBOX empty. In the other it only named GEARBOX, and the member loaded it into `raw`, as that release's note advises.
Now a document comes that only names GEARBOX. After the first history it is a revision, and the part must leave `raw`. After the second it is the same document again, which must need no option and lose no row.
The node has the same facts and the same request in both. Old versions would not settle it: they may be forgotten, and a file that repeats a stored row leaves no trace.

## Fix

Both histories are refused, until the member has said which is true. At a product's first import by this release, every raw part in its stored lines is in doubt, also one that the new document drops.
Files that give such a row mark it as theirs, before that import or after it. So a member that loads `raw` each night is never refused for its own rows, and one that loaded it once must load it once more. The changelog has that step.

We first judged that cost too high. But it is paid once, and the alternative is a false pass. The case now takes the refusal, forces the import, and demands the finding.
A write to `raw` reads `imported` once more.
