# B3841: a file of bills that is cut just after a new line is taken

- Status: open
- Promises: P210, P158
- Tests: CutFilesTest
- Kind: false-pass
- Symptom: With no manifest, a file of bills is taken if it is cut just after or inside a line that is new that night, or loses only new lines. So is one with a new line whose lost last part is still in a sub-assembly. The product can then pass.
- Workaround: Have the export write a manifest or a closing line.

## How it showed

It is what the fix of [B3512](B3512-cut-file-with-a-new-line-passes.md) leaves.

## What was tried

See [the design](../lost-tails.md). A file that loses only new lines is last night's, so no fix exists for that. One that ends with a new line has the bytes of a replaced last line, and the third kind those of the guide's second night. Rules that refused these were built, and refused honest files.
