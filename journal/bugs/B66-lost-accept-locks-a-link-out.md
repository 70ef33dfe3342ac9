# B66: a lost ACCEPT locks a link out

Status: open

## How it showed

One connection went silent just as ACCEPT was sent. About 70 good connections were then dropped as duplicates, and a query of 30 s called a live peer `unreachable`. This breaks P34, P38 of [the promises](../../docs/promise-list.md).

## Cause

`Link` counts a loss only when a session is lost, so a new offer does not supersede the old, and the old session is never probed.

## Fix

None has been made. The next thing to try: probe the session when an offer is refused. A trial of that made the case pass.

## Test

`acceptance/cases/run.py B66` runs `transport/lost_accept_locks_link_out.py`, which CI expects to fail.
