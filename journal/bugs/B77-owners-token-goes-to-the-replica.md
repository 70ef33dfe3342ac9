# B77: the command line gives the whole owner's token to a replica that is listed first

Status: open

## How it showed

With the replica first in `--url`, its host got the token, and replaced the rules with it. This breaks P89 of [the promises](../../docs/promise-list.md).

## Cause

The client's `Copies` sends a write to the first address without knowing its role.

## Fix

None has been made. The next thing to try: ask for the status with the read-only form first. Against a host that lies, the token must name its primary.

## Test

`acceptance/cases/run.py B77` runs `security/cli_gives_owner_token_to_replica.py`, which CI expects to fail.
