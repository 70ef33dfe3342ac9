# B3204: a renumbered part passes on the very certificate that was revoked

- Status: open
- Promises: P158, P366
- Tests: files/renumbered_part_keeps_its_revoked_certificate.py
- Kind: false-pass
- Symptom: A renumbered part passes on the very certificate that was revoked.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: PLATE is revoked. The next sync calls it 700123, in the same line of DOOR, with the same standard and both days, and with no revocation. No flag is needed.
- Cause: `WithdrawalCheck` matches numbers only by spelling. Fix: also match a new number that takes a revoked part's place in a bill, in the write in which the revocation leaves, unless it has a certificate that was issued after the revocation.
  A true replacement with older papers then needs the flag once.
