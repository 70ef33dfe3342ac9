# B718: `verify` does not warn of the next day's revocation

- Status: mended
- Promises: P98
- Tests: OneVerdictTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

A portfolio passes and is recorded. The next day PIN is revoked, and the audit fails. `verify` says "Verified", with no warning. It warns only if the revocation is backdated. The case needs `faketime`. Shown in 2 of 2 runs; the control passes.

## Cause

`VerifyCommand.warnIfOutdated` asks the latest versions about the record's day. Ask about today.

## Fix

`verify` asks the latest versions about the record's day, and then about today.

Shown by `OneVerdictTest.verifyWarnsOfWhatHasFailedSinceTheRecordsDay`.
