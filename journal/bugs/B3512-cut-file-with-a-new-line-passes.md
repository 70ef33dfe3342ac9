# B3512: a file of bills that is cut short on a night when it also gains a line is taken

- Status: open
- Promises: P210, P158
- Tests: none
- Kind: false-pass
- Symptom: With no manifest, a file of bills that is cut between two lines is taken for a revision if it also has a new line, or begins with another. The product that lost its lines can then pass.
- Workaround: Have the export write a manifest or a closing line.

## How it showed

It is what the fix of [B610](B610-export-cut-short.md) leaves. It has no case of its own.

## What was tried

Two wider rules were built, and both refused honest files: see [the design](../lost-tails.md). Such a file has the same bytes as a true revision, so we know no fix short of demanding a count from every export.
