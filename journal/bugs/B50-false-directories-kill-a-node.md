# B50: a member, even a removed one, kills any node with false directories

- Status: mended
- Promises: P84, P90
- Tests: GossipTest, security/false_directories_kill_node.py

## How it showed

A node with 512 MiB died after about 100 false directories, in 7 s. This broke P84, P90 of [the promises](../../acceptance/promises.md).

## Cause

`Gossip` queued texts of 4 MiB without limit, since each bound ended with its connection. `AuthorityChain` parsed every certificate before any signature was checked.

## Fix

A text is charged to its sender from its first bytes until it is checked, whatever becomes of the connection. On a link that is the node's frame quota. In a handshake it is the key's share of 32 MiB, which is kept apart since the key may be a removed member's.
Before the signature is checked, the chain is read only from the key that the node knows, and only up to the first key that is not endorsed. So an honest chain may have any length.

## Test

The three tests of `GossipTest` fail with the charge and the order of checks taken out. In the original case the node outlived 921 directories from a member, and 2,267 from a removed one.

## Cost

If more than 32 MiB of true directories reach a node in handshakes at once, some of those connections are refused and dialled again.

## Attempts to break it

A reviewer who did not write the fix read it, and reran the case on the merged code, where it passed. No other attack was run.
