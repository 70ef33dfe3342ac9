# B50: a member, even a removed one, kills any node with false directories

Status: open

## How it showed

A node with 512 MiB died after about 100 false directories, in 7 s. This breaks P84, P90 of [the promises](../../docs/promise-list.md).

## Cause

`Gossip` queues texts of 4 MiB without limit, since each bound ends with its connection. `AuthorityChain` parses every certificate before any signature is checked.

## Fix

None has been made. The next thing to try: keep one pending text for each key and a few in all, and limit the chain's length.

## Test

`acceptance/cases/run.py B50` runs `security/false_directories_kill_node.py`, which CI expects to fail.
