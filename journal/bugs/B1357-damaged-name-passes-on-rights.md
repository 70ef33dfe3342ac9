# B1357: one bad bit in `members.txt` passes a member's rights on

- Status: open
- Promises: P79, P88
- Tests: operations/damaged_name_passes_on_a_members_rights.py
- Kind: security
- Symptom: If a member's name is damaged in `members.txt`, the node believes whichever owner's key the directory then has for it.

## How it showed

An independent test of the operator's tools found it at cc548139.

The administrator gives y another owner's key, and x rightly denies it what is exported to y. One bit turns `y` into `q` in the file. After a restart, the new key reads the export.

## Cause

A line with a damaged name passed for another member's, and y for a new one.
