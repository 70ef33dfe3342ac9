# B79: a removed member keeps a node in the consortium

Status: open

## How it showed

Its lost machine stayed listed, with a valid certificate. Started after the removal, it linked to the others, and got each new directory. This breaks P84 of [the promises](../../docs/promise-list.md).

## Cause

`AuthorityFolder` removes only the nodes that hold the peer now.

## Fix

None has been made. The next thing to try: also remove empty nodes whose certificates name no remaining peer.

## Test

`acceptance/cases/run.py B79` runs `operator/removed_member_keeps_a_node.py`, which CI expects to fail.
