# B1532: a revocation misses a non-member's renumbered part, if it is loaded by itself

- Status: mended
- Promises: P136, P160, P168
- Tests: audits/revocation_misses_a_renumbered_purchase.py

## How it showed

An independent test of the feeds found it at 8402eae0. The table has `500130,TAPE`, in the shape of feed.md's. The buyer lists 500130 and vouches for Tapeco. `load --map erp.conf revoked.csv` exits with 0 and no warning, and DOOR still passes. In one command with the bill it is refused.
The other order fails too, with no row in `part`: 500130 is revoked, the table then gains its line, and the bill is synced. The monitor calls the revocation resolved.

## Cause

`CrossReference.refuseTwoNames` (B675) compares only what one command reads. The node sees the revocation end the buyer's own cover of a number that no bill uses.

## Fix

As for B1520, the node is told of the renumbering, also for each purchase from a non-member. `RenumberedParts` refuses whichever comes second, the revocation or the renumbered line.
Those pairs take the request's memory, some tens of bytes each.
