# B1558: a `members.txt` that reads as zeros passes a member's rights on

- Status: mended
- Promises: P79, P88
- Tests: operations/zeroed_list_of_members_passes_on_rights.py

## How it showed

An independent test of the fix of [B1357](B1357-damaged-name-passes-on-rights.md) found it at 8402eae0.

The administrator gives y another owner's key, and the file is zeros at x's nodes. They start, and the new key reads what is exported to y. Shown in 2 of 2 runs. The control, with one bad bit in the name, passes.

## Cause

A line that is beyond reading is taken for some member's, so those that it covered pass for new. While the file has such a line, no member can be known to be new.

## Fix

If any line is damaged, no member counts as new. One whose line is beyond reading is denied what is exported to it by name, until the operator deletes the line that the node then writes for it. Public exports are not affected.
