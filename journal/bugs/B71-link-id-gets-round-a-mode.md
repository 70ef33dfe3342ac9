# B71: a link's id gets round a mode for ever

Status: open

## How it showed

Ids that a member had kept gave it a later fact, about a part that it could neither name nor reach. This breaks P65 of [the promises](../../docs/promise-list.md).

## Cause

`SitePaths` takes any id as a start.

## Fix

None has been made. The next thing to try: demand a ticket for this attempt from the link before, or make paths opt-in for relations with modes.

## Test

`acceptance/cases/run.py B71` runs `security/link_id_gets_round_mode.py`, which CI expects to fail.
