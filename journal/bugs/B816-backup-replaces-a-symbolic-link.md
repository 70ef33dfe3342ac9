# B816: `peerlog backup` replaces a symbolic link, and leaves the backup behind it old

- Status: open
- Promises: P43
- Tests: operations/backup_replaces_a_symbolic_link.py
- Kind: operations
- Symptom: `peerlog backup` replaces a symbolic link, and leaves the backup behind it old.

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs an unusual setting.

X.zip is a link to a file on the backup volume. `peerlog backup x.zip` says "Saved". The link is now a plain file on the local disk, and the volume keeps the earlier version for good. Shown in 3 of 3 runs; the control passes.

## Cause

BackupCommand.java:65 and 76 follow the link, and the rename on line 84 does not. Resolve the path first.
