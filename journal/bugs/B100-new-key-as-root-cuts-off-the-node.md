# B100: changing a service's key as root cuts the node off

Status: open

## How it showed

Every command exited with 0. The node took the new directory but could not read its key, so its peer took no writes. This breaks P93 of [the promises](../../docs/promise-list.md).

## Cause

`TextFiles.createSecret` makes the key root's, with mode 600.

## Fix

None has been made. The next thing to try: give new files the folder's owner, or refuse to run as another user.

## Test

`acceptance/cases/run.py B100` runs `operator/new_key_as_root_cuts_off_the_service.py`, which CI expects to fail.
