# B717: a new certificate does not lift a non-member's revocation

- Status: open
- Promises: P140
- Tests: audits/bought_parts_revocation_cannot_be_lifted.py
- Kind: operations
- Symptom: A new certificate does not lift a non-member's revocation.

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

TAPE from Stickwell is revoked, and then gets a new certificate, as the manual says. It stays a finding, shown with that valid certificate. Nothing ever says "revoked". Shown in 2 of 2 runs; the control passes.

## Cause

standard.dl:147: `vouched_for` ends at every revocation, and a bought part's own certificates never count. Only `--allow-removals` helps. Honour the certificate, or say so.
