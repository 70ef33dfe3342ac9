# B3204: a renumbered part passes on the very certificate that was revoked

- Status: mended
- Promises: P158, P366
- Tests: VanishingPartsTest, files/renumbered_part_keeps_its_revoked_certificate.py

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: PLATE is revoked. The next sync calls it 700123, in the same line of DOOR, with the same standard and both days, and with no revocation. No flag is needed.
- Cause: `WithdrawalCheck` matches numbers only by spelling. Fix: also match a new number that takes a revoked part's place in a bill, in the write in which the revocation leaves, unless it has a certificate that was issued after the revocation.
  A true replacement with older papers then needs the flag once.

## How it was mended

`Successors` finds the new numbers that have two of three signs: the revoked part's place in a bill, its very certificate, and the revocation's leaving in the same write. Such a write needs `allow_withdrawals`, unless the number is revoked too or has a later certificate.
One sign is not enough, since parts of one batch share their certificates' days, and replacing a revoked part is what a member should do.
