# B78: `--drop-tokens` drops nothing if the former replica is promoted

Status: open

## How it showed

A thief's owner's token still wrote afterwards. This breaks P81 of [the promises](../../docs/promise-list.md).

## Cause

The replica keeps its own list.

## Fix

None has been made. The next thing to try: put the dropping in the placement, or refuse the option there.

## Test

`acceptance/cases/run.py B78` runs `security/drop_tokens_keeps_them.py`, which CI expects to fail.
