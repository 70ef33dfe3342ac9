# B97: `missing` is cut short, and does not say so

Status: open

## How it showed

Of 1,501 peers that could not answer, 501 were not named. None of those was a member. This breaks P31 of [the promises](../../docs/promise-list.md).

## Cause

`MissingPeers` keeps about 1,000 entries.

## Fix

None has been made. The next thing to try: charge the entries to the query's memory instead.

## Test

`acceptance/cases/run.py B97` runs `promises/missing_is_cut_short.py`, which CI expects to fail.
