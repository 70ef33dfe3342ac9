# B186: the client gave up on the only live copy

Status: mended

## How it showed

A tester of the clients found it on real nodes. With the replica down and the primary paused for 7 s, `query` failed after 3 s of its 30. With the primary's address alone it completed. This breaks P34, P97 of [the promises](../../docs/promise-list.md).

## Cause

A silent node was left as soon as another address existed, and each address had one turn.

## Fix

A silent node is left only for one that responds, and it gets a second turn in case that one can't serve (`Turns`). Queries and all other reads share this rule.

## Test

The two tests of a paused node in `PeerClientTest` fail without the fix. The tester's script passes.

## Cost

One more probe before a client moves to the other copy.
