# B209: a partner's index builds kept a node from stopping in order

- Status: mended
- Promises: P44, P90
- Tests: StoppingTest, security/index_churn_holds_replication.py

## How it showed

A tester who played a hostile partner found it on real nodes. Sixteen replicas were each sent 10,000 changes of rules that replace an index. Another peer's write got no reply, which is [B192](B192-index-builds-stop-other-peers.md), and SIGTERM ended in a halt after 14 s. This breaks P44, P90 of [the promises](../../acceptance/promises.md).

## Cause

A copy closes only between turns, and one turn applies all the entries that came together.

## Fix

Once the node closes its copies, an index build ends at its next page, and so does a run of changes of rules. The store is left as a crash would leave it.

## Test

`StoppingTest` fails without the fix. In the tester's case, the other peer's write now took 0.4 s, and the stop 1.1 s.

## Cost

A change of rules that is still building an index 5 s after SIGTERM gets no acknowledgement.

## Attempts to break it

A tester who did not write the fix added nine indexes to 500,000 facts on two nodes, while three clients wrote to that peer and another. SIGTERM went to the primary in two rounds, to the replica in two, and to both in one. The logs show that one build was given up at the primary, and one at the replica.
Each stop took 0.3 to 5.8 s and removed `pid`. After each restart both copies served in step, with the same indexes and the right number of rows for two lookups. None of about 3,900 acknowledged writes was missing at either copy, and no conflict was logged.
A copy that gives up a build logs "this copy has stopped" as an error, although the stop is in order. A run of many changes of rules was not tried.
