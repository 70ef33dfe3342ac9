# B100: changing a service's key as root cuts the node off

- Status: mended
- Promises: P93
- Tests: JoiningTest, operator/new_key_as_root_cuts_off_the_service.py

## How it showed

Every command exited with 0. The node took the new directory but could not read its key, so its peer took no writes. This breaks P93 of [the promises](../../acceptance/promises.md).

## Cause

`TextFiles.createSecret` makes the key root's, with mode 600.

## Fix

`member request` and `member install` give each file to the owner of `node.key` before the node can see it, and fail if they may not. `restore` had the same fault, and hands over the copy's folder.

## Test

`JoiningTest.whatRootInstallsBelongsToTheUserThatTheNodeRunsAs` failed without the fix. It runs only as root, as in CI. `BackupIT` looks at a restored folder in the same way. The case `operator/new_key_as_root_cuts_off_the_service` passes.

## Cost

None.

## Attempts to break it

A reviewer who did not write the fix read it, and reran the original case as root. It passed. They tried no other attack.
