# B1357: one bad bit in `members.txt` passes a member's rights on

- Status: mended
- Promises: P79, P88
- Tests: KnownMembersTest

## How it showed

An independent test of the operator's tools found it at cc548139.

The administrator gives y another owner's key, and x rightly denies it what is exported to y. One bit turns `y` into `q` in the file. After a restart, the new key reads the export.

## Cause

A line with a damaged name passed for another member's, and y for a new one.

## Fix

Each line ends with a hash of its name. A member whose hash is in the file is never new, and is accepted only if its placement's digest is there too.
