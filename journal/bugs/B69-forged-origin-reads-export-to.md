# B69: an unlisted member reads `.export … to` through an honest go-between

Status: open

## How it showed

One frame that names a listed origin did it, every time. This breaks P79 of [the promises](../../docs/promise-list.md).

## Cause

`Sites` checks only that the named origin lives on the named node.

## Fix

None has been made. The next thing to try: have the origin confirm or sign the attempt before such a relation answers.

## Test

`acceptance/cases/run.py B69` runs `security/forged_origin_reads_export_to.py`, which CI expects to fail.
