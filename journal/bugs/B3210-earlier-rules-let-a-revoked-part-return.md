# B3210: at such a supplier, a revoked part leaves and returns without its revocation

- Status: open
- Promises: P158, P366
- Tests: files/earlier_rules_let_a_revoked_part_return.py
- Kind: false-pass
- Symptom: At such a supplier, a revoked part leaves and returns without its revocation.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: one write removes PIN with its revocation, and the next adds PIN with the same certificate. No flag is needed, and the buyer's DOOR passes. By the code, B1876, B1877 and B2250 are unmended there too.
- Cause: `RevocationHistory` keeps nothing where the rules lack its tables. Fix: as B2885, or need `allow_withdrawals` there for any revocation that leaves.
