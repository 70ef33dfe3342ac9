# B73: the former primary's host makes an owner's token

Status: open

## How it showed

An owner moved its primary, and left the replica with the company that had hosted both. At a later restart, that company planted a token and replaced the rules. This breaks P89 of [the promises](../../docs/promise-list.md).

## Cause

Every later placement repeats `formerPrimary`, and `Keyrings` believes it at the first exchange after every start.

## Fix

None has been made. The next thing to try: believe it only until this node has first saved or signed a list for the peer.

## Test

`acceptance/cases/run.py B73` runs `security/former_primary_key_mints_owner_token.py`, which CI expects to fail.
