# B1739: a description of two lines is taken for a stray quote

- Status: mended
- Promises: P154
- Tests: audits/description_in_capitals_is_refused.py

## How it showed

An independent test of the mends to the feeds found it at fef4809f. 8402eae0 takes both files, though 0.2.0 does not.

## Cause

The mend of B1533 takes any word in capitals before a separator for a part's number, even in prose. The mend of B1738 refuses small letters too, and names a key that chooses.

## Why it stayed open

`DOOR,"CARGO DOOR` above `STEEL, PAINTED"` has the same shape as `DOOR,"BIG DOOR` above `HATCH, REAR"`, and `A320, A321"` as `K320, M24"`. A rule on the file alone that takes the first of each pair loses a product in the second, which is a false pass. Telling them apart by their spelling was tried twice, and lost a product each time (B1533, B1738). P157 asks for the refusal.

## Fix

The file still needs `multiline`, but now by a rule that a user can foresee: every line break inside quotes does. The two readings have one shape, so no reader could take this file unasked. See [the decision](../a-contract-for-columns.md).
