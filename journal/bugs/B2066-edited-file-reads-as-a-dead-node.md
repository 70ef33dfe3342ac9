# B2066: a file that is edited after its dry run reads as a node that is down

- Status: mended
- Promises: P215
- Tests: ConsoleUploadIT

## Cause

A browser refuses to send a file that has changed since it was chosen, and that looks like any other failed request.

## Fix

Upload first reads a byte of each file. If it can't, it names the file, and asks for it to be chosen again.
