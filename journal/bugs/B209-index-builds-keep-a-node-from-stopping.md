# B209: a partner's index builds kept a node from stopping in order

Status: mended

## How it showed

A tester who played a hostile partner found it on real nodes. Sixteen replicas were each sent 10,000 changes of rules that replace an index. Another peer's write got no reply, which is [B192](B192-index-builds-stop-other-peers.md), and SIGTERM ended in a halt after 14 s. This breaks P44, P90 of [the promises](../../docs/promise-list.md).

## Cause

A copy closes only between turns, and one turn applies all the entries that came together.

## Fix

Once the node closes its copies, an index build ends at its next page, and so does a run of changes of rules. The store is left as a crash would leave it.

## Test

`StoppingTest` fails without the fix. In the tester's case, the other peer's write now took 0.4 s, and the stop 1.1 s.

## Cost

A change of rules that is still building an index 5 s after SIGTERM gets no acknowledgement.
