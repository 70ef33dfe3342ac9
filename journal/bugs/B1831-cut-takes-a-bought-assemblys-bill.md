# B1831: a file that breaks off loses the whole bill of a bought assembly

- Status: mended
- Promises: P210, P158
- Tests: SyncCommandTest

## How it showed

An independent test of the feeds saw it at fae2f5a7, and left it as a lead. A file with no last line break had lost the whole bill of a non-member's assembly. That assembly passed on its maker's site certificate, with the uncertified part inside it gone.

## Cause

The mend of [B610](B610-export-cut-short.md) took any bill that goes whole for a finding. That holds only for a member's own assembly.

## Fix

Such a file is refused if an assembly that is still bought from a non-member would lose its whole bill.
