# B1820: a revocation ends nothing, if its certificate's day of issue moves on the same night

- Status: mended
- Promises: P136, P158, P160
- Tests: audits/revocation_comes_with_a_later_issue.py

## How it showed

An independent test of the mends to the feeds found it at fae2f5a7. It is B1595 and B1736 in one night. An export that gives the day of a row's last change, or of its printing, moves that day just when the revocation is entered.
Both commands exit with 0 and no warning, and the part passes. If the revocation came a night sooner, the same files are refused.

## Cause

`LiftedRevocationCheck.checkPart` looks only at the revocations that were stored before the write. `RevocationCheck` takes the new one for sound, since it ends the certificate as that was before the write.

## Fix

The test for a moved day of issue runs over the revocations that the write leaves, new ones too.
