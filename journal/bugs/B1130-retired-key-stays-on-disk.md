# B1130: `authority retire` that is cut short leaves the former key on disk for good

- Status: mended
- Promises: P93
- Tests: operations/interrupted_retirement_keeps_the_key.py

## How it showed

An independent test of the authority's commands found it at 76f00299. The command is killed after it has saved the directory. Run again, it says that there is no former key, and `authority.key` stays.

## Cause

The key was deleted only after the directory was published, and a second run stopped before that.

## Fix

A second run deletes the former key if it is still there, and succeeds.
