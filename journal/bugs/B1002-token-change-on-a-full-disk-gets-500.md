# B1002: on a full disk, a change of tokens gets 500

- Status: mended
- Promises: P94
- Tests: storage/token_change_on_a_full_disk_gets_500.py

## How it showed

An independent test of the core found it at a82eeb51, in a recorded run with failing renames. A full disk does the same.

Fill the primary's `data/`, revoke a token, and make another. Expected: 503 with the reason. Got: 500 `internal` for both. The control, with room left, passes.

## Cause

`Keyrings.add` passes on the `IOException` of `TokenFile.write`, and `Refusal.of` takes that for a bug. Make it a 503 that says where the revocation holds.

## Fix

Both get 503, with the disk's error and what has become of the token.
