# B104: a peer with no writes and one damaged file needs an operator

Status: open

## How it showed

Both copies stopped in `conflict` over "version 1", which never was. Nothing was lost. This breaks P39 of [the promises](../../docs/promise-list.md).

## Cause

A damaged store is assumed to have had a write, and a partner with none is taken for a new disk.

## Fix

None has been made. The next thing to try: take a partner that has `metadata` from an earlier meeting for no new disk.

## Test

`acceptance/cases/run.py B104` runs `storage/damaged_new_peer_needs_operator.py`, which CI expects to fail.
