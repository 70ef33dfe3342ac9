# B74: in the console, somebody else's audit record runs with the owner's rights

- Status: mended
- Promises: P78, P98
- Tests: ConsoleValuesIT

## How it showed

"Ask it again now" sent private prices to the record's author.

## Cause

The console did not send `Peerlog-Role: auditor`, as `verify` does.

## Fix

It does now.

## Test

`ConsoleValuesIT.aRecordIsAskedAgainWithAnAuditorsRights` failed without the fix. The case passes.

## Cost

An owner can't repeat its own record of a private relation in Compare.

## Attempts to break it

A reviewer who did not write the fix read the change and reran the case, which passes. No other record was tried.
