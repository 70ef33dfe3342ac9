# B53: seven lists of tokens kill the partner's node

Status: open

## How it showed

A primary sent seven lists of tokens, and its replica's node ended with OutOfMemoryError. This breaks P90 of [the promises](../../docs/promise-list.md).

## Cause

`Keyring` keeps revoked tokens for ever, and the limit of 20,000 is checked only over HTTP.

## Fix

None has been made. The next thing to try: apply that limit to each list, and to the merged set.

## Test

`acceptance/cases/run.py B53` runs `security/token_lists_kill_replicas_host.py`, which CI expects to fail.
The case now signs its lists, since a replica has refused unsigned ones since B15 was mended. Unsigned, it passed and showed nothing.

A reviewer who did not change the case read it: the heap, the number and size of the lists, the pauses and the verdict are the same.
