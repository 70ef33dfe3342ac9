# B80: after the authority's folder was restored, a removal succeeded and did nothing

- Status: mended
- Promises: P84, P93
- Tests: JoiningTest

## How it showed
The removal got a serial that was in use. `member install` exited with 0, and the node put its own directory back.

## Cause
`member install` let an equal serial pass, whatever the contents.

## Fix
It refuses a directory with its own serial and other contents, and says how to bring the restored folder up to date.

## Test
`JoiningTest.aSecondDirectoryWithTheSameSerialIsNotInstalled` failed without the fix. The case `operator/restored_authority_removes_nobody` passes.

## Cost
None.

## Attempts to break it
A reviewer who did not write the fix read it, and reran the first case together with the fixes to replication. It passed. No other attack was run.
