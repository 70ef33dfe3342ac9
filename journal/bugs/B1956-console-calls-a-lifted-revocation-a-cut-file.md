# B1956: the console asks only whether the files are whole, where a revocation would be lifted

- Status: mended
- Promises: P160
- Tests: ConsoleUploadIT

## How it showed

A reading of the console's code found it. An upload that would lift a revocation is refused. The console said that a file may have been cut short, and offered the box "The files are whole". An owner whose files were whole would tick it, and lift the revocation.

## Cause

Both refusals need `allow_removals`, and the advice was written for the first.

## Fix

The advice names both causes, and the box says "These removals are meant". `sync` had the same words, and now asks whether all that it lists is meant.
