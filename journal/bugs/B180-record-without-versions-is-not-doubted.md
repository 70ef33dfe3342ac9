# B180: `verify` did not doubt the date of a record that leaves versions out

- Status: mended
- Promises: P98
- Tests: operator/verify_passes_a_record_without_versions.py

## How it showed

A tester of the clients found it on real nodes. A record was dated 300 days before its certificate was written, and its `versions` were emptied. `verify` gave no warning. This breaks P98 of [the promises](../../acceptance/promises.md).

## Cause

The fix of [B151](B151-backdated-record-passes-in-silence.md) doubted only the versions that the record names.

## Fix

`verify` doubts every version that it read to get the record's rows again.

## Test

The tester's case failed before the fix, and passes. It is the lowest level, since the check needs a peer's own times.

## Cost

An honest record of `where-used` gets the warning once a member has joined after its date.

## Attempts to break it

A tester who did not write the fix reran the first case, which passed, and backdated a record of two peers with either version or both left out. Each got the warning, which named both peers.
With a version of 0 for one peer, or a version for a name that is no member's, the record was not verified and the exit code was 3.
