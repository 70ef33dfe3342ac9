# B3201: a feed that empties its peer and fills it again loses its revocations

- Status: open
- Promises: P158, P366
- Tests: files/emptied_peer_forgets_its_revocations.py
- Kind: false-pass
- Symptom: A feed that empties its peer and fills it again loses its revocations.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: one `POST /facts` removes every row, and the next adds them again without the revocation. No flag is needed, and the revoked certificate passes. With one other part left in place, the second write is refused.
- Cause: `RevocationHistory.clear`, which was added so that a conformance check could install other rules.
- Fix: keep the history, and let an install drop the tables that only the node writes.
