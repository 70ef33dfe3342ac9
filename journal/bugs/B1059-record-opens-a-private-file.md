# B1059: `--record` opens a private file to other users

- Status: mended
- Promises: P78
- Tests: operations/record_opens_a_private_file.py

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs plain use.

A record is given mode 600. After the next `audit --record` to that file, under the usual umask, it has mode 644. Shown in 3 of 3 runs; the control passes.

## Cause

AuditRecord.java:101 uses `TextFiles.replace`, whose draft takes the umask's mode and not that of the file that it replaces.

## Fix

A draft is created with the mode of the file that it replaces.
