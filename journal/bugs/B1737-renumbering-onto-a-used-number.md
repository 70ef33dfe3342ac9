# B1737: a renumbering lifts a revocation, if the maker's number is in use already

- Status: mended
- Promises: P136, P160, P168
- Tests: audits/renumbering_onto_a_used_number.py

## How it showed

An independent test of the mends to the feeds found it at fef4809f. DOOR fails, since 500130 is revoked. WING buys the same part as A-77. The table then turns 500130 into A-77: `sync` exits with 0, and DOOR passes. 0.2.0 and 8402eae0 do the same.

## Cause

In the mend of B1532, `RenumberedParts.isNewMiss` asks whether the maker's number comes into use, and not whether the revoked one goes out of it.

## Fix

The write is also refused if it takes the revoked number out of use.
