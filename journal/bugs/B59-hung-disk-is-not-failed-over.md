# B59: a node whose disk reads hang is never failed over

Status: open

## How it showed

Every query that was routed to the node ended with `deadline`, although the other copy was sound. The node went on saying `serving`. This breaks P34, P44 of [the promises](../../docs/promise-list.md).

## Cause

The standby thread of `JobLoop` answers pings however long a worker's turn takes, and nothing watches turns.

## Fix

None has been made. The next thing to try: while a turn lasts too long, stop answering pings on the query lane, and give 503.

## Test

`acceptance/cases/run.py B59` runs `storage/hanging_disk_is_not_failed_over.py`, which CI expects to fail.
