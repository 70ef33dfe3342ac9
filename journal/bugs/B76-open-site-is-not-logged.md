# B76: what an open site reads never reaches the disclosure log

Status: open

## How it showed

A member took 10,000 rows. The log showed none after 45 s, and none and no gap after SIGTERM and a restart. This breaks P92 of [the promises](../../docs/promise-list.md).

## Cause

Entries are made only in `Site.close`, which a stop never calls.

## Fix

None has been made. The next thing to try: log what has been taken every few seconds, and at a stop.

## Test

`acceptance/cases/run.py B76` runs `security/reads_missing_from_disclosure_log.py`, which CI expects to fail.
