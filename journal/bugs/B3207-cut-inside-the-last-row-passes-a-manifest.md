# B3207: a cut inside the last row passes a manifest

- Status: open
- Promises: P252, P157
- Tests: files/cut_inside_the_last_row_passes_a_manifest.py
- Kind: answer
- Symptom: A cut inside the last row passes a manifest.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: the last line's 120 is cut to 12. The count fits, a changed quantity is no removal, and the total is 12.
- Cause: `ShortBillCheck` objects to an unended file only if a bill loses lines. Fix: also object if the unended last field is the start of the stored one.
