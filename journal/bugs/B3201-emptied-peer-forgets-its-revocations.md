# B3201: a feed that empties its peer and fills it again loses its revocations

- Status: mended
- Promises: P158, P366
- Tests: SlipGateTest, files/emptied_peer_forgets_its_revocations.py

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: one `POST /facts` removes every row, and the next adds them again without the revocation. No flag is needed, and the revoked certificate passes. With one other part left in place, the second write is refused.
- Cause: `RevocationHistory.clear`, which was added so that a conformance check could install other rules.
- Fix: keep the history, and let an install drop the tables that only the node writes.

## How it was mended

Emptying a peer keeps its history. So that such a peer can still take other rules, a write that names the history's own rows may remove them while the peer has no part, bill, certificate or revocation.
An install that drops the tables by itself was rejected: the store drops no relation that has facts, so it would take two versions, with the history lost if the second failed.
