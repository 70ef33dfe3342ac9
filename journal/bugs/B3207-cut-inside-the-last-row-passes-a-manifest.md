# B3207: a cut inside the last row passes a manifest

- Status: mended
- Promises: P252, P157
- Tests: CutFilesTest, files/cut_inside_the_last_row_passes_a_manifest.py

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: the last line's 120 is cut to 12. The count fits, a changed quantity is no removal, and the total is 12.
- Cause: `ShortBillCheck` objects to an unended file only if a bill loses lines. Fix: also object if the unended last field is the start of the stored one.

## How it was mended

`CutFieldCheck` refuses a file of any standard table that ends with no line break in a row that is just the start of a stored one. See [the design](../lost-tails.md).
