# B816: `peerlog backup` replaces a symbolic link, and leaves the backup behind it old

- Status: mended
- Promises: P43
- Tests: operations/backup_replaces_a_symbolic_link.py

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs an unusual setting.

X.zip is a link to a file on the backup volume. `peerlog backup x.zip` says "Saved". The link is now a plain file on the local disk, and the volume keeps the earlier version for good. Shown in 3 of 3 runs; the control passes.

## Cause

The checks followed the link, and the rename did not.

## Fix

The command follows links first, also one whose file is yet to be made.
