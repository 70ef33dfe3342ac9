# B199: one member's flood held up another peer's revocation

- Status: mended
- Promises: P81, P90
- Tests: KeyringsTest, security/token_flood_blocks_a_revocation.py

## How it showed

A tester who played a hostile partner found it. A member gave its replica a list of 20,000 tokens, and then asked 20,000 times which were revoked. Another peer's owner revoked a token at that node, got no reply, and the token still worked after 90 s. This breaks P81 and P90 of [the promises](../../acceptance/promises.md).

## Cause

One thread handles the tokens of all of a node's peers, and it took its tasks in order of arrival. Each question of 13 bytes cost a pass over the member's list, and the quota for frames counts only bytes.

## Fix

The thread takes its tasks from a `FairQueue`, by the time that each asker has had (`FairThread`). Each other node is an asker, whatever its frames are, and the work of this node's own peers is one more, which they divide. Repeated offers do not wait behind the queue, and a node that stops gives the queue five seconds at most.

## Test

`KeyringsTest.oneNodesQuestionsDoNotHoldUpAnotherPeersRevocation` fails without the fix. `security/token_flood_blocks_a_revocation.py` is the tester's case on real nodes.

## Cost

None is known. A member can still keep that thread busy while nobody else needs it.

## Attempts to break it

A tester who did not write the fix sent single lists of 40,000 revoked tokens to a real node after a restart. With random hashes another peer's revocation took a second at most. With colliding ones it took 5 to 11 s, six times of six, which is [B222](B222-colliding-hashes-hold-a-revocation.md). The first flood was not run again.
