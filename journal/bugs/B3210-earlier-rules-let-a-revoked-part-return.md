# B3210: at such a supplier, a revoked part leaves and returns without its revocation

- Status: mended
- Promises: P158, P366
- Tests: RevocationHistoriesTest, files/earlier_rules_let_a_revoked_part_return.py

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: one write removes PIN with its revocation, and the next adds PIN with the same certificate. No flag is needed, and the buyer's DOOR passes. By the code, B1876, B1877 and B2250 are unmended there too.
- Cause: `RevocationHistory` keeps nothing where the rules lack its tables. Fix: as B2885, or need `allow_withdrawals` there for any revocation that leaves.

## How it was mended

A node can't add a table to a stored program, since a copy of 0.4.0 must read the same indexes. So `MissingHistory` refuses, at such a peer, each write that only a history could show to be harmless, and names `peerlog rules upgrade`. [The journal](../earlier-rules-judge-as-the-present.md) lists them.
The random histories now run under the rules of 0.3.0 too. They failed on four seeds of four against a first fix that refused only a revocation's leaving and a doubtful renewal.
