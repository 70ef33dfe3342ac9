# B75: a site that is kept open keeps old rights for 24 days

Status: open

## How it showed

New calls were answered 45 s after the export had been withdrawn. This breaks P78, P85 of [the promises](../../docs/promise-list.md).

## Cause

The opener chooses how long a site lives, and need never finish it. The site's exports are those of its pinned snapshot.

## Fix

None has been made. The next thing to try: give a site a lease, and check callers against the current exports and directory.

## Test

`acceptance/cases/run.py B75` runs `security/withdrawn_export_still_answers.py`, which CI expects to fail. `Site` also keeps the old directory, so a former replica's host still asks in the peer's name. The case covers only the export.
