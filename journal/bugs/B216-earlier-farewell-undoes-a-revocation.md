# B216: an earlier farewell passes for the present one, and a revoked token works

- Status: mended
- Promises: P81
- Tests: KeyringsTest, operator/earlier_farewell_undoes_a_revocation.py

## How it showed

A tester who attacked the latest repair of B174 found it on real nodes, in three of three runs. A primary was replaced, came back with the same key, and was replaced again while it was paused. The replica's `data/` went back to before a revocation. The revoked token then made an owner's token. This breaks P81 of [the promises](../../acceptance/promises.md).

## Cause

The replica keeps a dismissed primary's farewell in `tokens/PEER.json.farewell`, and passed it on in any later term. When the same key was dismissed again, the new primary took the old file for its answer, and then ignored the real one.

## Fix

The replica saves the farewell together with the term in which it came: the new primary's key, and when that one's term began. It passes the file on only in that term.
Deleting the file would not be enough, since the replica may miss the term in between, or its whole folder may go back.

The signature still names no term, since that would change the wire. So a replica's host that lies can replay an earlier farewell. By the code, it could already end the wait by saying that its copy is serving. Both are [B220](B220-replica-hides-a-revocation-as-the-only-source.md).

## Test

`KeyringsTest.aFarewellFromAnEarlierTermDoesNotPassForThePresentOne` fails without the fix, with the same successor both times and with another. `operator/earlier_farewell_undoes_a_revocation.py` is the tester's case.

## Cost

**Disk:** the file ends in its term. One that an earlier build wrote is ignored, and the dismissed node says its farewell again if it runs. The wire is unchanged.

## Attempts to break it

A tester who did not write the fix removed the peer on real nodes, revoked a token at its removed nodes, and brought it back on a new primary while the old one was paused. That was done twice in a row with the same keys, once turning back the replica's `data/` and once its whole folder. The revoked token never worked. The paths for restored and new owners, and for the old tools, were only read.
