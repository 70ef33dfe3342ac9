# B694: a buyer's revocation of a member's part is taken, and does nothing

- Status: open
- Promises: P160
- Tests: audits/revocation_of_a_members_part_is_taken.py
- Kind: false-pass
- Symptom: A buyer's revocation of a member's part is taken, and does nothing.

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

Acme loads a revocation of Rivet Co's PIN. If Acme holds any non-member's site certificate, it loads in silence and the door passes. Otherwise it is refused, as ending nothing. Shown in 3 of 3 runs; the control passes.

## Cause

RevocationCheck.java:152 is content with any line for the part. Its supplier must hold that site certificate.
