# B1532: a revocation misses a non-member's renumbered part, if it is loaded by itself

- Status: open
- Promises: P136, P160, P168
- Tests: audits/revocation_misses_a_renumbered_purchase.py
- Kind: false-pass
- Symptom: A non-member's part stays accepted after you revoke it under your own number, if the table of parts renumbers it and the revocation is not in the bill's command.
- Workaround: Name the supplier in the table of parts.

## How it showed

An independent test of the feeds found it at 8402eae0. The table has `500130,TAPE`, in the shape of feed.md's. The buyer lists 500130 and vouches for Tapeco. `load --map erp.conf revoked.csv` exits with 0 and no warning, and DOOR still passes. In one command with the bill it is refused.
The other order fails too, with no row in `part`: 500130 is revoked, the table then gains its line, and the bill is synced. The monitor calls the revocation resolved.

## Cause

`CrossReference.refuseTwoNames` (B675) compares only what one command reads. The node sees the revocation end the buyer's own cover of a number that no bill uses.
