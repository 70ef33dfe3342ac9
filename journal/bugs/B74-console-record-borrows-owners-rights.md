# B74: in the console, somebody else's audit record runs with the owner's rights

Status: open

## How it showed

Compare's "Ask it again now" sent private prices to the record's author. This breaks P78, P98 of [the promises](../../docs/promise-list.md).

## Cause

`record/view.js` does not send `Peerlog-Role: auditor`.

## Fix

None has been made. The next thing to try: send it.

## Test

`acceptance/cases/run.py B74` runs `security/console_record_borrows_owners_rights.py`, which CI expects to fail.
